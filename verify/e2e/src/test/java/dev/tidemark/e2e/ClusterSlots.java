package dev.tidemark.e2e;

import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Caps the tests that run clusters at once, in all JVMs and all steps of CI. A slot is a byte in
 * the named pipe that {@code .ci/run} makes. Without that pipe there is no cap.
 *
 * <p>A class has one slot from its first set-up to its last test, unless its tests run side by side
 * and have one each. So nothing waits while it has a slot, or while a deadline of its own runs.
 */
public final class ClusterSlots implements BeforeAllCallback, BeforeEachCallback {
  /** The configuration parameter that names the pipe. */
  static final String PIPE = "tidemark.cluster.slots";

  private static final ExtensionContext.Namespace SLOTS =
      ExtensionContext.Namespace.create(ClusterSlots.class);

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    if (context.getExecutionMode() == ExecutionMode.SAME_THREAD) {
      take(context);
    }
  }

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    take(context);
  }

  /** JUnit closes what a context stores when that ends, and shows it to the contexts within. */
  private static void take(ExtensionContext context) throws IOException {
    @Nullable String pipe =
        context.getConfigurationParameter(PIPE).orElse(System.getenv("TIDEMARK_CLUSTER_SLOTS"));
    ExtensionContext.Store store = context.getStore(SLOTS);
    if (pipe == null || store.get(PIPE) != null) {
      return;
    }
    try (var slots = new FileInputStream(pipe)) {
      if (slots.read() < 0) {
        throw new IOException("the run that made " + pipe + " has ended");
      }
    }
    store.put(PIPE, (AutoCloseable) () -> giveBack(pipe));
  }

  private static void giveBack(String pipe) throws IOException {
    try (var slots = new FileOutputStream(pipe)) {
      slots.write('.');
    }
  }
}
