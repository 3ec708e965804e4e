package dev.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidemark.api.Facet;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.lang.management.ManagementFactory;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An answer's empty ranges are in none of its parts, and must still count towards its weight. */
@Timeout(120)
class RangeFacetsTest {
  @Test
  void manyAreBuiltOnlyByTheThreadsThatMayTakeMuchHeap(@TempDir Path dir) throws Exception {
    List<Long> bounds = LongStream.range(0, Limits.MAX_FACET_BOUNDS).boxed().toList();
    List<Facet> facets =
        IntStream.range(0, Limits.MAX_FACETS)
            .mapToObj(n -> Facet.of("price").withRanges(bounds).named("f" + n))
            .toList();
    try (var rig = new Rig(dir)) {
      rig.start("n1");
      rig.seal(0, 1);
      rig.serve(List.of(new Copy("n1", ShardSet.all(2))));

      long before = allocatedByLargeSearches();
      HttpResponse<byte[]> reply =
          rig.post("n1", SearchRequest.builder().facetsBy(facets).timeoutMs(60_000)).get();

      assertThat(reply.statusCode()).isEqualTo(200);
      assertThat(allocatedByLargeSearches() - before).isGreaterThan(reply.body().length);
    }
  }

  private static long allocatedByLargeSearches() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("search-large"))
        .mapToLong(thread -> threads.getThreadAllocatedBytes(thread.threadId()))
        .sum();
  }
}
