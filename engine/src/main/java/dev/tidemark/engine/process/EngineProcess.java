package dev.tidemark.engine.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.api.Json;
import dev.tidemark.api.RawJson;
import dev.tidemark.engine.process.EngineException.Kind;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * One run of an engine's command, which speaks JSON-RPC 2.0 on its standard input and output, one
 * message a line. Every call ends: with its reply, or once the process is gone.
 */
public final class EngineProcess implements AutoCloseable {
  private static final int INVALID_PARAMS = -32602;

  /** An entry keeps no more than this of one collection's partial results. */
  private static final int MAX_REPLY_BYTES = 48 << 20;

  private static final int MAX_LOGGED_BYTES = 64 << 10;

  /** How long its last replies may take to be read, if an unknown child holds its output open. */
  private static final long LAST_REPLIES_MS = 1_000;

  /** The exit statuses after SIGHUP, SIGINT, SIGKILL and SIGTERM. */
  private static final Set<Integer> STOPPED_BY_A_SIGNAL = Set.of(129, 130, 137, 143);

  static final RawJson NULL = new RawJson("null".getBytes(UTF_8));

  private record Request(String jsonrpc, long id, String method, EngineCall params) {}

  private record Reply(long id, RawJson result, @Nullable Failure error) {}

  /** The members of a JSON object. */
  private static final class Members extends HashMap<String, @Nullable RawJson> {
    private static final long serialVersionUID = 1;

    <T> @Nullable T get(String name, Class<T> type) {
      RawJson value = get(name);
      return value == null ? null : value.as(type);
    }

    /** Some JSON writers leave out a result of null. */
    boolean isReply() {
      return "2.0".equals(get("jsonrpc", String.class))
          && !containsKey("method")
          && (containsKey("result") || containsKey("error") || size() == 2);
    }
  }

  private record Failure(int code, @Nullable String message) {}

  /**
   * A call that has no reply yet.
   *
   * @param sinceNanos when it was sent, moved on by the loads that it may have waited for
   */
  public record Unanswered(
      EngineCall call, AtomicLong sinceNanos, CompletableFuture<RawJson> reply) {}

  private final Process process;
  private final Consumer<String> log;
  private final AtomicLong ids = new AtomicLong();
  private final ConcurrentSkipListMap<Long, Unanswered> unanswered = new ConcurrentSkipListMap<>();
  private final BlockingQueue<Request> outbox = new LinkedBlockingQueue<>();
  private final AtomicReference<@Nullable String> killedFor = new AtomicReference<>();
  private final CompletableFuture<String> ended = new CompletableFuture<>();

  /** Those that it has been seen to start. Once it is gone, nothing else leads to them. */
  private final Set<ProcessHandle> children = ConcurrentHashMap.newKeySet();

  private volatile @Nullable String endedFor;
  private volatile boolean overran;

  /** When a load was last answered. Only the thread that reads replies uses it. */
  private long lastLoadNanos = System.nanoTime();

  /** Starts the command. {@code log} gets every line that it prints but its replies. */
  public EngineProcess(List<String> command, Consumer<String> log) throws IOException {
    this.process = new ProcessBuilder(command).start();
    this.log = log;
    Thread writer = Thread.ofPlatform().daemon().name("engine-calls").start(this::write);
    Thread.ofPlatform()
        .daemon()
        .name("engine-log")
        .start(
            () ->
                eachLine(process.getErrorStream(), line -> log(line.readNBytes(MAX_LOGGED_BYTES))));
    var read = new CompletableFuture<Boolean>();
    Thread.ofPlatform().daemon().name("engine-replies").start(() -> readReplies(read));
    Thread.ofPlatform().daemon().name("engine-end").start(() -> awaitEnd(writer, read));
  }

  /** The command that runs a line of the shell, and leaves no shell behind. */
  public static List<String> shell(String line) {
    return List.of("/bin/sh", "-c", "exec " + line);
  }

  /**
   * It never ends another call. What followed from that ran in the middle of the caller's own work,
   * and corrupted it ({@code SupervisedEngineTest}).
   */
  public CompletableFuture<RawJson> call(EngineCall call) {
    long id = ids.incrementAndGet();
    var reply = new CompletableFuture<RawJson>();
    unanswered.put(id, new Unanswered(call, new AtomicLong(System.nanoTime()), reply));
    outbox.add(new Request("2.0", id, call.method(), call));
    String why = endedFor;
    if (why != null) {
      unanswered.remove(id);
      outbox.clear();
      reply.completeExceptionally(new EngineException(Kind.ENDED, why));
    }
    return reply;
  }

  /** Oldest first. */
  public List<Unanswered> unanswered() {
    return List.copyOf(unanswered.values());
  }

  /** Completes with the reason, once the process is gone and its calls have failed. */
  public CompletableFuture<String> ended() {
    return ended;
  }

  /** True from just before its calls fail. */
  boolean hasEnded() {
    return endedFor != null;
  }

  /** The process and all that it has started. */
  public List<ProcessHandle> processes() {
    children.removeIf(child -> !child.isAlive());
    if (process.isAlive()) {
      process.descendants().forEach(children::add);
    }
    return Stream.concat(Stream.of(process.toHandle()), children.stream()).toList();
  }

  /**
   * Bytes of memory.
   *
   * @param shared those of the resident ones that are pages of files in memory
   */
  record Memory(long resident, long shared) {}

  /** Of all its processes, or none where there is no {@code /proc}. */
  Memory memory() {
    List<String> status = processes().stream().flatMap(each -> proc(each, "status")).toList();
    return new Memory(bytesOf(status, "VmRSS:"), bytesOf(status, "RssShmem:"));
  }

  private static long bytesOf(List<String> status, String key) {
    return status.stream()
        .filter(line -> line.startsWith(key))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
        .sum();
  }

  /** The lines of one of a process's files in {@code /proc}, if there is one. */
  public static Stream<String> proc(ProcessHandle process, String file) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), file)).stream();
    } catch (IOException goneOrNoProc) {
      return Stream.of();
    }
  }

  /** Ends its input, which asks it to exit. */
  public void hangUp() throws IOException {
    process.getOutputStream().close();
  }

  /** Kills it for what one of its calls may have done. */
  void killForOverrun(String why) {
    overran = true;
    kill(why);
  }

  public void kill(String why) {
    killedFor.compareAndSet(null, why);
    killAll();
  }

  @Override
  public void close() {
    kill("was stopped");
    ended.join();
  }

  private void write() {
    try (OutputStream out = process.getOutputStream()) {
      while (true) {
        Json.MAPPER.writeValue(new OneLine(out), outbox.take());
        out.write('\n');
        if (outbox.isEmpty()) {
          out.flush();
        }
      }
    } catch (IOException | JacksonException | InterruptedException gone) {
      // Its end fails every call.
    }
  }

  /** A process whose replies can no longer be read is of no use. */
  private void readReplies(CompletableFuture<Boolean> read) {
    try {
      eachLine(process.getInputStream(), this::received);
    } finally {
      read.complete(true);
      killAll();
    }
  }

  private void log(byte[] line) {
    log.accept(new String(line, 0, Math.min(line.length, MAX_LOGGED_BYTES), UTF_8));
  }

  private void received(OutputLines rest) throws IOException {
    byte[] line = rest.readNBytes(MAX_REPLY_BYTES);
    boolean tooLong = rest.hasMoreInLine();
    Optional<Reply> parsed = parse(tooLong ? JsonOutline.of(line, rest) : line);
    Unanswered call = parsed.map(Reply::id).map(unanswered::get).orElse(null);
    if (call == null) {
      log(line);
      return;
    }
    excuseOthers(parsed.get().id(), call);
    unanswered.remove(parsed.get().id());
    Failure failure = parsed.get().error();
    if (tooLong) {
      String why =
          "gave a result of more than %d MiB; ask it for less".formatted(MAX_REPLY_BYTES >> 20);
      call.reply().completeExceptionally(new EngineException(Kind.TOO_LARGE, why));
    } else if (failure != null) {
      Kind kind = failure.code() == INVALID_PARAMS ? Kind.BAD_INPUT : Kind.FAILED;
      call.reply()
          .completeExceptionally(new EngineException(kind, String.valueOf(failure.message())));
    } else {
      call.reply().complete(parsed.get().result());
    }
  }

  /**
   * The time of a call starts once the loads before it are answered. A later load excuses only the
   * time that its size allows, and that no other load has excused, or steady writes would hide a
   * call that hangs for good ({@code SupervisedEngineTest}). Only the oldest call is ever judged,
   * so each passes its start on.
   */
  private void excuseOthers(long id, Unanswered answered) {
    long since = answered.sinceNanos().get();
    if (answered.call() instanceof EngineCall.Load load) {
      long now = System.nanoTime();
      long excused = Math.min(now - Math.max(since, lastLoadNanos), load.allowedTime().toNanos());
      lastLoadNanos = now;
      Optional.ofNullable(unanswered.firstEntry())
          .filter(oldest -> oldest.getKey() < id)
          .ifPresent(oldest -> oldest.getValue().sinceNanos().addAndGet(excused));
      since = now;
    }
    Map.Entry<Long, Unanswered> next = unanswered.higherEntry(id);
    if (next != null) {
      next.getValue().sinceNanos().accumulateAndGet(since, Math::max);
    }
  }

  /** Bytes that are not UTF-8 must not reach a client. Most lines are ASCII, and need no copy. */
  private static byte[] wellFormed(byte[] line) {
    for (byte each : line) {
      if (each < 0) {
        return new String(line, UTF_8).getBytes(UTF_8);
      }
    }
    return line;
  }

  /** A JSON logger's line may well have the call's id, so an id alone makes no reply. */
  private static Optional<Reply> parse(byte[] line) {
    try {
      return Optional.ofNullable(Json.readForeign(wellFormed(line), Members.class))
          .filter(Members::isReply)
          .flatMap(
              members ->
                  Optional.ofNullable(members.get("id", Long.class))
                      .map(
                          id ->
                              new Reply(
                                  id,
                                  Objects.requireNonNullElse(members.get("result"), NULL),
                                  members.get("error", Failure.class))));
    } catch (JacksonException | TidemarkException strayOutput) {
      return Optional.empty();
    }
  }

  /** A child that it leaves behind keeps its output open, so the end of that says too little. */
  private void awaitEnd(Thread writer, CompletableFuture<Boolean> read) {
    int status = exitStatus();
    killAll();
    writer.interrupt();
    read.completeOnTimeout(false, LAST_REPLIES_MS, TimeUnit.MILLISECONDS).join();
    String why = Objects.requireNonNullElse(killedFor.get(), "exited with status " + status);
    endedFor = why;
    boolean killed = killedFor.get() != null || STOPPED_BY_A_SIGNAL.contains(status);
    EngineException.End end = killed ? EngineException.End.KILLED : EngineException.End.CRASHED;
    failAll(why, overran ? EngineException.End.OVERRAN : end);
    ended.complete(why);
  }

  /** Not by {@link Process#onExit}, which can wait for a read of its output to end. */
  private int exitStatus() {
    try {
      return process.waitFor();
    } catch (InterruptedException e) {
      throw new AssertionError("nothing interrupts this thread", e);
    }
  }

  private void killAll() {
    processes().reversed().forEach(ProcessHandle::destroyForcibly);
  }

  private void failAll(String why, EngineException.End end) {
    for (Map.Entry<Long, Unanswered> call; (call = unanswered.pollFirstEntry()) != null; ) {
      call.getValue().reply().completeExceptionally(new EngineException(Kind.ENDED, why, end));
    }
  }

  private static void eachLine(InputStream output, IOConsumer<OutputLines> action) {
    try (output) {
      for (var lines = new OutputLines(output); lines.nextLine(); ) {
        action.accept(lines);
      }
    } catch (IOException gone) {
      // The same as the end of its output.
    }
  }
}
