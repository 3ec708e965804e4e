package dev.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.core.protocol.Lineage;
import dev.tidemark.known.KnownBug;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ClusterNameTest {
  private volatile ClusterName own = ClusterName.of(1, null);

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

    TestServer.Response refused = writeFor(ClusterName.of(2, null));
    assertThat(refused.status()).isEqualTo(421);
    assertThat(refused.head())
        .as("a name to follow")
        .doesNotContainIgnoringCase("Tidemark-Cluster");
  }

  @Test
  void aRestoredClusterRefusesTheClientsOfItsKinAndTellsThemItsName() {
    own = ClusterName.of(3, null).restoredFrom(1, List.of());

    for (ClusterName kin :
        List.of(ClusterName.of(1, null), ClusterName.of(2, null).restoredFrom(1, List.of()))) {
      TestServer.Response refused = writeFor(kin);
      assertThat(refused.status()).isEqualTo(421);
      assertThat(refused.head()).containsIgnoringCase("Tidemark-Cluster: 3").doesNotContain("~");
    }
    assertThat(writeFor(ClusterName.of(3, null)).status()).isEqualTo(200);
    assertThat(writeFor(ClusterName.of(4, null).restoredFrom(5, List.of())).head())
        .doesNotContainIgnoringCase("Tidemark-Cluster");
  }

  @Test
  void itTellsOnlyThoseOfAClusterWhosePlaceItTook() {
    own = ClusterName.of(4, null).restoredFrom(1, List.of(2L, 1L));

    assertThat(writeFor(ClusterName.of(1, null)).head())
        .containsIgnoringCase("Tidemark-Cluster: 4");
    assertThat(writeFor(ClusterName.of(2, null).restoredFrom(1, List.of(1L))).head())
        .containsIgnoringCase("Tidemark-Cluster: 4");
    assertThat(writeFor(ClusterName.of(3, null).restoredFrom(1, List.of(1L))).head())
        .doesNotContainIgnoringCase("Tidemark-Cluster");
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
    assertThat(writeFor(ClusterName.of(1, null)).status()).isEqualTo(503);
  }

  @Test
  void theCellsOfOneServiceTakeEachOthersCallsAndNoOtherServices() {
    var east = new CellId("east", 77, 0);
    own = ClusterName.of(1, cells(1, CellId.FIRST, east));

    assertThat(writeFor(ClusterName.of(1, null)).status()).isEqualTo(200);
    assertThat(writeFor(ClusterName.of(2, cells(1, east, east))).status()).isEqualTo(200);
    ClusterName other = ClusterName.of(3, cells(3, CellId.FIRST, new CellId("east", 78, 0)));
    assertThat(writeFor(other).status()).isEqualTo(421);
  }

  @Test
  void aNameOutlastsTheComingAndGoingOfCells() {
    var east = new CellId("east", 77, 0);
    var west = new CellId("west", 78, 0);
    List<ClusterName> overTime =
        List.of(
            ClusterName.of(1, null),
            ClusterName.of(2, cells(1, east, east)),
            ClusterName.of(3, cells(1, west, west)));

    for (ClusterName now : overTime) {
      own = now;
      assertThat(overTime).map(then -> writeFor(then).status()).containsOnly(200);
    }
  }

  @Test
  void aRestoredFirstCellDoesNotGoByTheNumberInItsBackupsList() {
    own =
        ClusterName.of(3, cells(1, CellId.FIRST, new CellId("east", 77, 0)))
            .restoredFrom(1, List.of());

    assertThat(writeFor(ClusterName.of(1, null)).status()).isEqualTo(421);
  }

  @Test
  void norByTheOriginOfACellThatHasNotJoinedIt() {
    var east = new CellId("east", 77, 0);
    var fromBackup = new Cells.Member(east, List.of(), true);
    own = ClusterName.of(3, new Cells(CellId.FIRST, 1, List.of(fromBackup)));

    assertThat(writeFor(ClusterName.of(2, cells(2, CellId.FIRST, east))).status()).isEqualTo(421);
  }

  @Test
  void noCellOfATrialCopyTakesTheLiveServicesCalls() {
    var east = new CellId("east", 77, 0);
    List<ClusterName> live =
        List.of(
            ClusterName.of(1, cells(1, CellId.FIRST, east)),
            ClusterName.of(2, cells(1, east, east)));
    List<ClusterName> trial =
        List.of(
            ClusterName.of(3, cells(3, CellId.FIRST, east, 900)),
            ClusterName.of(4, cells(3, east, east, 900)));

    for (ClusterName each : trial) {
      own = each;
      assertThat(live).map(name -> writeFor(name).status()).containsOnly(421);
      assertThat(trial).map(name -> writeFor(name).status()).containsOnly(200);
    }
  }

  /** Its restores found nobody running, so its list of cells has no mark of a copy. */
  @Test
  @KnownBug(id = "CLIENT-20", fails = "(?s)a live client's write.*but was: 200")
  void norDoesARehearsalOfAllCellsThatCouldNotReachTheLiveOnes() {
    var east = new CellId("east", 77, 0);
    ClusterName live = ClusterName.of(1, cells(1, CellId.FIRST, east));
    own = ClusterName.of(3, cells(3, CellId.FIRST, east)).restoredFrom(1, List.of(1L));

    assertThat(writeFor(live).status()).as("a live client's write").isEqualTo(421);
  }

  private static Cells cells(long first, CellId self, CellId later) {
    return cells(first, self, later, 0);
  }

  private static Cells cells(long first, CellId self, CellId later, long copy) {
    return new Cells(
        self,
        1,
        List.of(
            new Cells.Member(CellId.FIRST, List.of(), false, new Coordinators(first, List.of())),
            new Cells.Member(later, List.of(), false)),
        List.of(),
        List.of(),
        0,
        new Lineage(List.of(), List.of(), List.of(), copy));
  }

  private TestServer.Response writeFor(ClusterName named) {
    return server.send(
        "POST /v1/collections/shop/rows", "x", "Tidemark-Cluster: " + named.header());
  }
}
