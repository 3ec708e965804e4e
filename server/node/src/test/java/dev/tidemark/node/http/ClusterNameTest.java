package dev.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.Coordinators;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ClusterNameTest {
  private static final CellId EAST = new CellId("east", 77, 0);

  private volatile ClusterName own = lone(1, 1);

  @AutoClose
  private final TestServer server =
      new TestServer(
          new SampleService() {
            @Override
            public ClusterName cluster() {
              return own;
            }
          });

  @Test
  void aReplyNamesTheClusterAndACallForAnotherIsRefused() {
    assertThat(server.send("GET /healthz", "").head()).containsIgnoringCase("Tidemark-Cluster: 1");
    assertThat(writeFor(own).status()).isEqualTo(200);

    TestServer.Response refused = writeFor(lone(2, 2));
    assertThat(refused.status()).isEqualTo(421);
    assertThat(refused.head())
        .as("a name to follow")
        .doesNotContainIgnoringCase("Tidemark-Cluster");
  }

  @Test
  void aReplacementTakesTheClientsOfItsServiceAndACopyTakesNone() {
    own = lone(3, 1);
    for (ClusterName kin : List.of(lone(1, 1), lone(2, 1), lone(3, 3))) {
      TestServer.Response reply = writeFor(kin);
      assertThat(reply.status()).isEqualTo(200);
      assertThat(reply.head()).containsIgnoringCase("Tidemark-Cluster: 1 3");
    }

    own = lone(4, 4);
    assertThat(writeFor(lone(1, 1)).status()).isEqualTo(421);
    assertThat(writeFor(lone(3, 1)).head()).doesNotContainIgnoringCase("Tidemark-Cluster");
  }

  @Test
  void noOtherRefusalOfAStrangerHasANameToAdopt() {
    String call =
        "GET /%s HTTP/1.1\r\nHost: shop.example\r\nTidemark-Cluster: 2\r\nConnection: close\r\n\r\n";

    assertThat(server.sendRaw(call.formatted("v1/cluster")).status()).isEqualTo(421);
    assertThat(server.sendRaw(call.formatted("x".repeat(5_000))).head())
        .contains(" 400 ")
        .doesNotContainIgnoringCase("Tidemark-Cluster");
  }

  @Test
  void aNodeThatHasYetToJoinTakesNoCallThatNamesACluster() {
    own = ClusterName.UNKNOWN;
    assertThat(writeFor(lone(1, 1)).status()).isEqualTo(503);
  }

  /** The copy's cell has the live one's origin, and its restore may have reached nobody. */
  @Test
  void theCellsOfOneServiceTakeEachOthersCallsAndNoneOfACopys() {
    List<ClusterName> live =
        List.of(
            lone(1, 1),
            inService(1, 1, CellId.FIRST, 1),
            inService(1, 1, EAST, 2),
            inService(1, 5, CellId.FIRST, 5),
            inService(1, 5, EAST, 6));
    List<ClusterName> copy = List.of(inService(3, 3, CellId.FIRST, 3), inService(3, 3, EAST, 4));

    for (ClusterName each : live) {
      own = each;
      assertThat(live).map(name -> writeFor(name).status()).containsOnly(200);
      assertThat(copy).map(name -> writeFor(name).status()).containsOnly(421);
    }
    for (ClusterName each : copy) {
      own = each;
      assertThat(live).map(name -> writeFor(name).status()).containsOnly(421);
      assertThat(copy).map(name -> writeFor(name).status()).containsOnly(200);
    }
  }

  @Test
  void aRestoredFirstCellDoesNotGoByTheNumberInItsBackupsList() {
    own = inService(3, 1, CellId.FIRST, 3);

    assertThat(writeFor(lone(1, 1)).status()).isEqualTo(421);
  }

  /** Those were a cell's group, the later cells' origins, the first's group and any ancestor. */
  @Test
  void namesThatTheReleaseBeforeGaveOutKeepTheirMeaning() {
    for (ClusterName each : List.of(inService(0, 5, CellId.FIRST, 5), inService(5, 5, EAST, 2))) {
      own = each;
      assertThat(writeFor(new ClusterName("5 4d ~1")).status()).isEqualTo(200);
      assertThat(writeFor(new ClusterName("2 4d 5")).status()).isEqualTo(200);
      assertThat(writeFor(new ClusterName("9 ~5")).status()).isEqualTo(421);
    }
    assertThat(Cells.serviceOf(null, 5, List.of(5L), 9))
        .as("a cluster that it restored")
        .isEqualTo(9);
  }

  private static ClusterName lone(long cluster, long service) {
    return ClusterName.of(cluster, service, null);
  }

  private static ClusterName inService(long service, long first, CellId self, long cluster) {
    var head = new Cells.Member(CellId.FIRST, List.of(), false, new Coordinators(first, List.of()));
    Cells cells =
        new Cells(self, 1, List.of(head, new Cells.Member(EAST, List.of(), false))).of(service);
    return ClusterName.of(cluster, Cells.serviceOf(cells, 0, List.of(), cluster), cells);
  }

  private TestServer.Response writeFor(ClusterName named) {
    return server.send(
        "POST /v1/collections/shop/rows", "x", "Tidemark-Cluster: " + named.header());
  }
}
