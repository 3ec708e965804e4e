package dev.tidemark.node.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DownloadTest {
  @Test
  void aRequestThatHangsIsCancelledAtOnce() {
    var started = new Semaphore(0);
    var hang = new Semaphore(0);
    var download =
        new Download<>(
            () -> {
              started.release();
              hang.acquireUninterruptibly();
              return "file";
            });
    CompletableFuture<String> result = download.start(Thread::startVirtualThread);
    started.acquireUninterruptibly();

    download.cancel();
    assertThat(result).isCancelled();
    hang.release();
  }
}
