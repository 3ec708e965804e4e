package dev.tidemark.bench.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidemark.wire.DurableFiles;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The calls of S3 that Tidemark makes, with one bucket and no signatures. Each key has one keeper,
 * by its hash, and any stand-in passes a call on to it. Nothing is replicated.
 */
public final class S3StandIn implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(S3StandIn.class);
  private static final Pattern KEY = Pattern.compile("<Key>([^<]*)</Key>");
  private static final Pattern PART = Pattern.compile("<PartNumber>");
  private static final Pattern RANGE = Pattern.compile("bytes=(\\d{1,18})-(\\d{1,18})");

  /** Marks a call that has been passed on, and concerns only the receiver's own files. */
  private static final String PASSED_ON = "x-passed-on";

  /** The SDK signs a body in chunks, and gives its true length here. */
  private static final String DECODED_LENGTH = "x-amz-decoded-content-length";

  private static final int TIMEOUT_MS = 20_000;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_KEYS = 1_000;

  /**
   * A slow keeper gets more and more calls, as they are hedged and retried, and one ran out of heap
   * for their buffers. Calls that were passed on have places of their own, since they wait for
   * nobody: with one bound, two full stand-ins could wait for each other.
   */
  private final Semaphore ownPlaces = new Semaphore(512, true);

  private final Semaphore passedOnPlaces = new Semaphore(128, true);
  private final String self;
  private final List<String> keepers;
  private final Shelf shelf;
  private final HttpServer server;

  /**
   * Starts to serve.
   *
   * @param self its own {@code HOST:PORT}, which is among the keepers' if it keeps files
   * @param sync whether a file is on the disk before it is confirmed
   */
  public S3StandIn(
      InetSocketAddress address, String self, List<String> keepers, Path dir, boolean sync)
      throws IOException {
    this.self = self;
    this.keepers = keepers;
    this.shelf = new Shelf(dir, sync);
    System.getProperties().putIfAbsent("sun.net.httpserver.nodelay", "true");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxIdleConnections", "10000");
    System.getProperties().putIfAbsent("http.maxConnections", "256");
    server = HttpServer.create(address, 1_024, "/", this::handle);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  private void handle(HttpExchange call) throws IOException {
    boolean passedOn = call.getRequestHeaders().containsKey(PASSED_ON);
    Semaphore places = passedOn ? passedOnPlaces : ownPlaces;
    places.acquireUninterruptibly();
    try {
      route(call, passedOn);
    } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
      LOG.warn("{} {}: {}", call.getRequestMethod(), call.getRequestURI(), e.toString());
      if (call.getResponseCode() != -1) {
        throw e; // The server breaks the connection, so that the caller sees a short reply.
      }
      refuse(call, e instanceof IllegalArgumentException ? 400 : 500, "InternalError");
    } finally {
      places.release();
    }
    call.close();
  }

  private void route(HttpExchange call, boolean passedOn) throws IOException {
    String[] path = call.getRequestURI().getPath().split("/", 3);
    String key = path.length < 3 ? "" : path[2];
    if (call.getRequestURI().getPath().equals("/readyz")) {
      reply(call, 200, "");
    } else if (!key.isEmpty() && !Shelf.isKey(key)) {
      refuse(call, 400, "InvalidArgument");
    } else if (!key.isEmpty() && !passedOn && !keeperOf(key).equals(self)) {
      passOn(call, keeperOf(key));
    } else if (query(call).containsKey("uploads") || query(call).containsKey("uploadId")) {
      uploadInParts(call, key);
    } else {
      switch (call.getRequestMethod() + (key.isEmpty() ? " bucket" : " key")) {
        case "PUT key" -> created(call, shelf.put(key, bodyOf(call)));
        case "GET key" -> get(call, key);
        case "GET bucket" -> list(call, passedOn ? List.of(self) : keepers);
        case "POST bucket" -> delete(call);
        default -> refuse(call, 501, "NotImplemented");
      }
    }
  }

  private String keeperOf(String key) {
    var hash = new CRC32();
    hash.update(key.getBytes(UTF_8));
    return keepers.get((int) (hash.getValue() % keepers.size()));
  }

  /** Unfinished uploads are not listed. Their parts go when their keeper restarts. */
  private void uploadInParts(HttpExchange call, String key) throws IOException {
    Map<String, List<String>> query = query(call);
    UUID upload = UUID.fromString(parameter(query, "uploadId", UUID.randomUUID().toString()));
    switch (call.getRequestMethod() + (query.containsKey("uploads") ? " uploads" : " upload")) {
      case "GET uploads" -> reply(call, 200, "<ListMultipartUploadsResult/>");
      case "POST uploads" ->
          reply(call, 200, "<Result><UploadId>" + upload + "</UploadId></Result>");
      case "PUT upload" -> {
        shelf.putPart(upload, Integer.parseInt(parameter(query, "partNumber", "")), bodyOf(call));
        reply(call, 200, "");
      }
      case "POST upload" -> {
        String listed = new String(call.getRequestBody().readAllBytes(), UTF_8);
        created(call, shelf.complete(key, upload, PART.matcher(listed).results().count()));
      }
      case "DELETE upload" -> {
        shelf.deleteParts(upload);
        reply(call, 204, "");
      }
      default -> refuse(call, 501, "NotImplemented");
    }
  }

  private static DurableFiles.Writer bodyOf(HttpExchange call) {
    InputStream body = call.getRequestBody();
    return call.getRequestHeaders().containsKey(DECODED_LENGTH)
        ? file -> unchunk(body, file)
        : body::transferTo;
  }

  private static void created(HttpExchange call, boolean created) throws IOException {
    if (created) {
      reply(call, 200, "");
    } else {
      refuse(call, 412, "PreconditionFailed");
    }
  }

  /** Each chunk is its length in hex, a signature, a line's end, the bytes and a line's end. */
  private static void unchunk(InputStream body, OutputStream file) throws IOException {
    for (long length; (length = Long.parseLong(line(body).split(";", 2)[0], 16)) > 0; line(body)) {
      copy(body, file, length);
    }
  }

  private static String line(InputStream body) throws IOException {
    var line = new StringBuilder();
    for (int next; (next = body.read()) != '\n'; line.append((char) next)) {
      if (next < 0) {
        throw new EOFException("the body was cut short");
      }
    }
    return line.toString().strip();
  }

  private void get(HttpExchange call, String key) throws IOException {
    try (FileChannel file = shelf.open(key)) {
      String header = call.getRequestHeaders().getFirst("Range");
      Matcher range = RANGE.matcher(Objects.requireNonNullElse(header, ""));
      boolean ranged = range.matches();
      long from = ranged ? Long.parseLong(range.group(1)) : 0;
      long to = ranged ? Math.min(file.size(), Long.parseLong(range.group(2)) + 1) : file.size();
      if (ranged && from >= to) {
        refuse(call, 416, "InvalidRange");
      } else {
        reply(call, ranged ? 206 : 200, Channels.newInputStream(file.position(from)), to - from);
      }
    } catch (NoSuchFileException _) {
      refuse(call, 404, "NoSuchKey");
    }
  }

  private void list(HttpExchange call, List<String> asked) throws IOException {
    Map<String, List<String>> query = query(call);
    String prefix = parameter(query, "prefix", "");
    String after = parameter(query, "continuation-token", parameter(query, "start-after", ""));
    int most = Math.clamp(Long.parseLong(parameter(query, "max-keys", "1000")), 1, MAX_KEYS);
    var keys = new ArrayList<String>();
    for (String keeper : asked) {
      keys.addAll(
          keeper.equals(self) ? shelf.list(prefix, after, most) : keysIn(ask(call, keeper, "")));
    }
    // A full page is taken to have a successor, which may be empty.
    List<String> page = keys.stream().sorted().limit(most).toList();
    String more =
        page.size() < most
            ? "<IsTruncated>false</IsTruncated>"
            : "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>"
                .formatted(page.getLast());
    reply(call, 200, "<ListBucketResult>" + more + xmlOf(page) + "</ListBucketResult>");
  }

  private static Map<String, List<String>> query(HttpExchange call) {
    return new QueryStringDecoder(call.getRequestURI()).parameters();
  }

  private static String parameter(Map<String, List<String>> query, String name, String otherwise) {
    return query.getOrDefault(name, List.of(otherwise)).getFirst();
  }

  private void delete(HttpExchange call) throws IOException {
    Map<String, List<String>> byKeeper =
        keysIn(new String(call.getRequestBody().readAllBytes(), UTF_8)).stream()
            .filter(Shelf::isKey)
            .collect(Collectors.groupingBy(this::keeperOf));
    for (Map.Entry<String, List<String>> share : byKeeper.entrySet()) {
      if (share.getKey().equals(self)) {
        for (String key : share.getValue()) {
          shelf.delete(key);
        }
      } else {
        ask(call, share.getKey(), xmlOf(share.getValue()));
      }
    }
    reply(call, 200, "<DeleteResult></DeleteResult>");
  }

  private static List<String> keysIn(String xml) {
    return KEY.matcher(xml).results().map(key -> key.group(1)).toList();
  }

  private static String xmlOf(List<String> keys) {
    return keys.stream()
        .map(key -> "<Contents><Key>" + key + "</Key></Contents>")
        .collect(Collectors.joining());
  }

  /** Makes the same call of another keeper, with this body, and returns its answer. */
  private static String ask(HttpExchange call, String keeper, String body) throws IOException {
    HttpURLConnection onward = connect(call, keeper);
    if (!body.isEmpty()) {
      onward.setDoOutput(true);
      try (OutputStream out = onward.getOutputStream()) {
        out.write(body.getBytes(UTF_8));
      }
    }
    try (InputStream answer = onward.getInputStream()) {
      return new String(answer.readAllBytes(), UTF_8);
    }
  }

  private static void passOn(HttpExchange call, String keeper) throws IOException {
    HttpURLConnection onward = connect(call, keeper);
    for (String name : List.of("Range", DECODED_LENGTH)) {
      if (call.getRequestHeaders().containsKey(name)) {
        onward.setRequestProperty(name, call.getRequestHeaders().getFirst(name));
      }
    }
    if (List.of("PUT", "POST").contains(call.getRequestMethod())) {
      long length = Long.parseLong(call.getRequestHeaders().getFirst("Content-Length"));
      onward.setDoOutput(true);
      onward.setFixedLengthStreamingMode(length);
      try (OutputStream out = onward.getOutputStream()) {
        copy(call.getRequestBody(), out, length);
      }
    }
    int status = onward.getResponseCode();
    try (InputStream answer = status < 400 ? onward.getInputStream() : onward.getErrorStream()) {
      reply(call, status, answer, onward.getContentLengthLong());
    }
  }

  private static HttpURLConnection connect(HttpExchange call, String keeper) throws IOException {
    URI onward = URI.create("http://" + keeper + call.getRequestURI());
    var connection = (HttpURLConnection) onward.toURL().openConnection(Proxy.NO_PROXY);
    connection.setRequestMethod(call.getRequestMethod());
    connection.setRequestProperty(PASSED_ON, "1");
    connection.setConnectTimeout(TIMEOUT_MS);
    connection.setReadTimeout(TIMEOUT_MS);
    return connection;
  }

  private static void refuse(HttpExchange call, int status, String code) throws IOException {
    reply(call, status, "<Error><Code>%1$s</Code><Message>%1$s</Message></Error>".formatted(code));
  }

  private static void reply(HttpExchange call, int status, String body) throws IOException {
    byte[] bytes = body.getBytes(UTF_8);
    reply(call, status, new ByteArrayInputStream(bytes), bytes.length);
  }

  private static void reply(HttpExchange call, int status, InputStream body, long length)
      throws IOException {
    call.sendResponseHeaders(status, length > 0 ? length : -1);
    copy(body, call.getResponseBody(), length);
  }

  /** In large writes, each of which becomes a packet of its own. */
  private static void copy(InputStream from, OutputStream to, long length) throws IOException {
    var buffer = new byte[Math.clamp(length, 0, BUFFER_BYTES)];
    for (long left = length; left > 0; left -= buffer.length) {
      int wanted = (int) Math.min(left, buffer.length);
      if (from.readNBytes(buffer, 0, wanted) < wanted) {
        throw new EOFException("the body was cut short");
      }
      to.write(buffer, 0, wanted);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
