package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.wire.WorkerProtocol;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A collection that is past its quota takes deletes with revisions, if their rows exist. */
class QuotaDeletesTest {
  private static final int ROWS = WorkerProtocol.SegmentPage.ROWS + 1_500;
  private static final String DELETE = "{\"id\": \"%d\", \"_delete\": true, \"_revision\": 7}\n";

  private final Cli cli = Cli.of(Clusters.shared());
  @TempDir Path dir;

  @Test
  void asLines() throws IOException {
    passQuota("quota-lines");

    var http = new Http(Clusters.shared().url());
    String reply = http.post("/v1/collections/quota-lines/rows", lines(DELETE, 1)).body();

    cli.ok("drop", "quota-lines");
    assertThat(reply).startsWith("{\"change\"");
  }

  @Test
  void asASegmentButNotIfOneOfManyHasNoRow() throws IOException {
    passQuota("quota-segment");

    String withAnAbsentId = submitDeletes(ROWS + 1);
    String ofRows = submitDeletes(ROWS);
    cli.ok("drop", "quota-segment");

    assertThat(withAnAbsentId).contains("over_quota");
    assertThat(ofRows).startsWith("{\"change\"");
  }

  private String submitDeletes(int count) throws IOException {
    Path lines = Files.writeString(dir.resolve("deletes.jsonl"), lines(DELETE, count));
    Path store = Clusters.shared().dir().resolve("store");
    String seal = cli.ok("segment", "build", "quota-segment", lines, "--store=" + store);
    var http = new Http(Clusters.shared().url());
    return http.post("/v1/collections/quota-segment/changes", seal).body();
  }

  private static String lines(String format, int count) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining());
  }

  private void passQuota(String name) throws IOException {
    cli.ok("create", name, "--field=price:long", "--shards=1");
    cli.ok(
        "import",
        name,
        Files.writeString(dir.resolve("rows.csv"), "id,price\n" + lines("%d,1\n", ROWS)));
    cli.ok("quota", name, "1");
  }
}
