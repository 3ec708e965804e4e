package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.backup.LiveCatalog;
import dev.tidemark.coordinator.backup.RemoteCatalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.Provenance;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup or restore that says that it is done has done what was asked. */
class RestoreChecksTest {
  @Test
  void aBackupToAUrlOfAnotherKindIsRefused(@TempDir Path store) throws IOException {
    try (var nobody = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(
              Cli.OFFLINE.fails(
                  "backup",
                  "gs://bucket/backups",
                  "--coordinators=127.0.0.1:" + nobody.getLocalPort(),
                  "--store=" + store))
          .contains("a directory on this machine, or s3://");
    }
  }

  @Test
  void onlyTheRestoreThatWonIsConfirmedAndItsNumbersGoByTheLeadersClockToo() {
    try (LocalCluster cluster = Clusters.named("restores").nodes(1).start();
        var wire = new Wire("operator", 1, WireOptions.DEFAULT)) {
      var catalog = new RemoteCatalog(wire, List.of(cluster.process("c1").address()));
      CatalogImage monday =
          CatalogImage.EMPTY.with(Provenance.ofRestore(new Provenance.BackupId(1, 1, 1)));
      CatalogImage friday =
          CatalogImage.EMPTY.with(Provenance.ofRestore(new Provenance.BackupId(1, 5, 5)));
      long now = Restore.base(System.currentTimeMillis());
      var source = new LiveCatalog.Source(Coordinators.UNKNOWN, false, List.of());
      long behind = now / 2;

      catalog.restore(monday, behind, source);
      catalog.restore(monday, behind, source);
      assertThat(catalog.image().floor()).isGreaterThanOrEqualTo(now);
      assertThatThrownBy(() -> catalog.restore(friday, behind, source))
          .hasMessageContaining("needs a new one");
    }
  }
}
