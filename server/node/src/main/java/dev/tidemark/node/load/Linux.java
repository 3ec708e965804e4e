package dev.tidemark.node.load;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The calls about memory that Java lacks. The numbers are the same on x86-64 and ARM64. */
final class Linux {
  static final boolean IS_HERE = System.getProperty("os.name").equals("Linux");

  private static final long PROT_READ = 1;
  private static final long PROT_WRITE = 2;
  private static final long MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final long MAP_POPULATE = 0x8000;
  private static final long MADV_HUGEPAGE = 14;
  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final long MFD_CLOEXEC_ALLOW_SEALING = 3;
  private static final long F_ADD_SEALS = 1033;
  private static final long EVERY_SEAL = 0xf;
  private static final long O_RDONLY_CLOEXEC = 0x80000;
  private static final long POSIX_FADV_DONTNEED = 4;

  private Linux() {}

  /** Pages of their own, which go back to the system the moment that {@code arena} closes. */
  static MemorySegment mapAnonymous(long bytes, Arena arena) throws IOException {
    boolean huge = bytes >= HUGE_PAGE_BYTES;
    long flags = MAP_PRIVATE_ANONYMOUS | (huge ? 0 : MAP_POPULATE);
    long address = LibC.require("mmap", 0, bytes, PROT_READ | PROT_WRITE, flags, -1, 0);
    if (huge) {
      LibC.attempt("madvise", address, bytes, MADV_HUGEPAGE);
    }
    return MemorySegment.ofAddress(address)
        .reinterpret(bytes, arena, _ -> LibC.attempt("munmap", address, bytes));
  }

  static void makeReadOnly(MemorySegment mapped) throws IOException {
    LibC.require("mprotect", mapped.address(), mapped.byteSize(), PROT_READ);
  }

  /** The descriptor of a new file in memory. */
  static int createMemoryFile(String name) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long address = arena.allocateFrom(name).address();
      return (int) LibC.require("memfd_create", address, MFD_CLOEXEC_ALLOW_SEALING);
    }
  }

  /** From now on no process can change that file. */
  static void seal(int memoryFile) throws IOException {
    LibC.require("fcntl", memoryFile, F_ADD_SEALS, EVERY_SEAL);
  }

  static void close(int descriptor) {
    LibC.attempt("close", descriptor);
  }

  /** Takes those of a file's pages out of the page cache that the disk has. */
  static void dropCachedPages(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      Charset names = Charset.forName(System.getProperty("native.encoding"));
      long path = arena.allocateFrom(JAVA_BYTE, (file + "\0").getBytes(names)).address();
      int descriptor = (int) LibC.require("open", path, O_RDONLY_CLOEXEC);
      LibC.attempt("posix_fadvise", descriptor, 0, 0, POSIX_FADV_DONTNEED);
      close(descriptor);
    }
  }

  /** All these functions take up to six words in registers, so one handle calls any of them. */
  private static final class LibC {
    private static final int WORDS = 6;
    private static final Map<String, MemorySegment> FUNCTIONS = new ConcurrentHashMap<>();
    private static final MethodHandle CALL =
        Linker.nativeLinker()
            .downcallHandle(
                FunctionDescriptor.of(
                    JAVA_LONG, Collections.nCopies(WORDS, JAVA_LONG).toArray(MemoryLayout[]::new)),
                Linker.Option.captureCallState("errno"));

    /** For a call whose failure changes nothing. */
    static void attempt(String function, long... arguments) {
      try {
        require(function, arguments);
      } catch (IOException _) {
        // It was only advice, or what it gives back is gone already.
      }
    }

    static long require(String function, long... arguments) throws IOException {
      MemorySegment address =
          FUNCTIONS.computeIfAbsent(function, Linker.nativeLinker().defaultLookup()::findOrThrow);
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
        long result = invoke(address, errno, Arrays.copyOf(arguments, WORDS));
        if ((int) result == -1) {
          throw new IOException(function + " failed with errno " + errno.get(JAVA_INT, 0));
        }
        return result;
      }
    }

    private static long invoke(MemorySegment function, MemorySegment errno, long[] words) {
      try {
        return (long)
            CALL.invokeExact(
                function, errno, words[0], words[1], words[2], words[3], words[4], words[5]);
      } catch (RuntimeException | Error e) {
        throw e;
      } catch (Throwable impossible) {
        throw new AssertionError(impossible);
      }
    }
  }
}
