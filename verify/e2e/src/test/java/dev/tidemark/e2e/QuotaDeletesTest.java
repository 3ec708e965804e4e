package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.known.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A collection that is past its quota takes deletes with revisions, if their rows exist. */
class QuotaDeletesTest {
  private static final String DELETE = "{\"id\": \"a\", \"_delete\": true, \"_revision\": 7}\n";

  private final Cli cli = Cli.of(Clusters.shared());
  @TempDir Path dir;

  @Test
  void asLines() throws IOException {
    passQuota("quota-lines");

    var http = new Http(Clusters.shared().url());
    String reply = http.post("/v1/collections/quota-lines/rows", DELETE).body();

    cli.ok("drop", "quota-lines");
    assertThat(reply).startsWith("{\"change\"");
  }

  @Test
  @KnownBug(id = "SHARE-5", fails = "over_quota")
  void asASegment() throws IOException {
    passQuota("quota-segment");
    Path lines = Files.writeString(dir.resolve("deletes.jsonl"), DELETE);
    Path store = Clusters.shared().dir().resolve("store");
    String seal = cli.ok("segment", "build", "quota-segment", lines, "--store=" + store);

    var http = new Http(Clusters.shared().url());
    String reply = http.post("/v1/collections/quota-segment/changes", seal).body();

    cli.ok("drop", "quota-segment");
    assertThat(reply).startsWith("{\"change\"");
  }

  private void passQuota(String name) throws IOException {
    cli.ok("create", name, "--field=price:long", "--shards=1");
    cli.ok("import", name, Files.writeString(dir.resolve("rows.csv"), "id,price\na,1\nb,2\n"));
    cli.ok("quota", name, "1");
  }
}
