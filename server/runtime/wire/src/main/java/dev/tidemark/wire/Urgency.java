package dev.tidemark.wire;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a control thread go ahead of searches and builds when it wakes. It asks Linux for short
 * turns, which from 6.12 on interrupt longer ones. Unlike a priority, that needs no privilege and
 * gives the thread no greater share. See journal/collectors.md.
 */
public final class Urgency {
  private static final Logger LOG = LoggerFactory.getLogger(Urgency.class);

  static final long TURN_NANOS = 200_000;

  /** The numbers of two system calls, which the C library has only lately given names. */
  private record Calls(long setAttributes, long getAttributes) {}

  private static final Map<String, Calls> BY_SYSTEM =
      Map.of("Linux amd64", new Calls(314, 315), "Linux aarch64", new Calls(274, 275));

  // The layout of struct sched_attr.
  private static final long SIZE = 48;
  private static final long FLAGS = 8;
  private static final long RUNTIME = 24;

  /** Threads that this one starts get the usual turns. */
  private static final long RESET_ON_FORK = 1;

  private Urgency() {}

  /** Makes the calling thread urgent, where the system allows it. Its policy and niceness stay. */
  @SuppressWarnings("restricted")
  public static void claim() {
    Calls calls =
        BY_SYSTEM.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
    if (calls == null) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    try (Arena arena = Arena.ofConfined()) {
      MethodHandle syscall =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(1));
      MemorySegment attributes = arena.allocate(SIZE, Long.BYTES);
      if ((long) syscall.invokeExact(calls.getAttributes, 0L, attributes, SIZE, 0L) == 0) {
        attributes.set(JAVA_INT, 0, (int) SIZE);
        attributes.set(JAVA_LONG, FLAGS, RESET_ON_FORK);
        attributes.set(JAVA_LONG, RUNTIME, TURN_NANOS);
        long _ = (long) syscall.invokeExact(calls.setAttributes, 0L, attributes, 0L, 0L);
      }
    } catch (Throwable e) {
      LOG.debug("The thread keeps its usual turns", e);
    }
  }
}
