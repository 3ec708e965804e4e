package dev.tidemark.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A directory that many processes share. A file is written under a temporary name, synced and
 * renamed, and then its folder is synced, so that a power loss leaves it whole or absent.
 */
final class DirectoryBackend implements Backend {
  /** An upload that has not been written to for this long was left by a crash. */
  static final Duration STALE = Duration.ofHours(1);

  private static final String UPLOADS = "uploads";
  private static final Pattern COLLECTION_FOLDER = Pattern.compile("[0-9]+/");
  private static final int MAX_KNOWN_FOLDERS = 1 << 15;

  private final Path root;
  private final Path uploads;
  private final Lister lister;

  /** Folders whose own entry this process has synced: whoever made one may have died first. */
  private final Set<Folder> durableFolders = ConcurrentHashMap.newKeySet();

  /** A folder that is deleted and made again is another. */
  private record Folder(Path path, FileTime made) {}

  /** Gives a folder's entries. A test can refuse one, as permissions never do for root. */
  interface Lister {
    List<Path> list(Path folder) throws IOException;
  }

  DirectoryBackend(Path directory) throws IOException {
    this(directory, DirectoryBackend::entries);
  }

  DirectoryBackend(Path directory, Lister lister) throws IOException {
    this.lister = lister;
    root = directory.toAbsolutePath().normalize();
    uploads = root.resolve(UPLOADS);
    Path existing = root;
    while (!Files.exists(existing)) {
      existing = parent(existing);
    }
    Files.createDirectories(uploads);
    for (Path made = root; !made.equals(existing); made = parent(made)) {
      sync(parent(made));
    }
    deleteStaleUploads();
  }

  @Override
  public void put(String key, Payload payload) throws IOException {
    Path upload = requireUploads().resolve(UUID.randomUUID() + ".tmp");
    try {
      try (FileChannel out = FileChannel.open(upload, CREATE_NEW, WRITE)) {
        write(key, payload, out);
      }
      Files.move(upload, placeFor(key), StandardCopyOption.ATOMIC_MOVE);
      syncName(key);
    } finally {
      Files.deleteIfExists(upload);
    }
  }

  /**
   * The folder is mostly empty, so a cleaner may have taken it ({@code DirectoryStoreTest}). It is
   * made again only beside the store's marks, which a bare mount point lacks.
   */
  private Path requireUploads() throws IOException {
    if (Files.isDirectory(uploads)) {
      return uploads;
    }
    if (!Files.isDirectory(root.resolve(StoreId.FOLDER))) {
      throw new IOException("there is no store at " + root);
    }
    return Files.createDirectories(uploads);
  }

  private static void write(String key, Payload payload, FileChannel out) throws IOException {
    try (InputStream in = payload.opener().open()) {
      if (in.transferTo(Channels.newOutputStream(out)) != payload.length()) {
        throw new IOException("the bytes for " + key + " changed during the upload");
      }
    }
    out.force(true);
  }

  /** A move there fails, and is retried, if another process has just deleted the empty folder. */
  private Path placeFor(String key) throws IOException {
    Path target = root.resolve(key);
    if (!Files.isDirectory(parent(target))) {
      Files.createDirectories(parent(target));
    }
    return target;
  }

  private void syncName(String key) throws IOException {
    Path folder = parent(root.resolve(key));
    sync(folder);
    makeDurable(folder);
  }

  /** Parts are written to their places in one temporary file, whose name has the key. */
  private final class Parts implements Multipart {
    private static final char AFTER_KEY = '@';

    @Override
    public Upload begin(String key) throws IOException {
      String name = URLEncoder.encode(key, UTF_8) + AFTER_KEY + UUID.randomUUID() + ".tmp";
      Files.createFile(requireUploads().resolve(name));
      return new Upload(key, name, Instant.now());
    }

    @Override
    public Receipt put(Upload upload, Part part) throws IOException {
      try (FileChannel out = FileChannel.open(uploads.resolve(upload.id()), WRITE)) {
        write(upload.key(), part.bytes(), out.position(part.offset()));
      }
      return new Receipt(part.number(), "", "");
    }

    @Override
    public void complete(Upload upload, List<Receipt> parts, Completion heard) throws IOException {
      Path file = uploads.resolve(upload.id());
      Path target = placeFor(upload.key());
      if (Files.exists(file) || !Files.exists(target)) {
        Files.move(file, target, StandardCopyOption.ATOMIC_MOVE);
      }
      syncName(upload.key());
    }

    @Override
    public void abort(Upload upload) throws IOException {
      Files.deleteIfExists(uploads.resolve(upload.id()));
    }

    /** Their ages are not told, since {@link #STALE} ones are deleted anyway. */
    @Override
    public List<Upload> unfinished() throws IOException {
      return sortedNames(requireUploads(), "", "").stream()
          .filter(name -> name.indexOf(AFTER_KEY) > 0)
          .map(name -> new Upload(keyOf(name), name, Instant.now()))
          .toList();
    }

    private static String keyOf(String name) {
      return URLDecoder.decode(name.substring(0, name.indexOf(AFTER_KEY)), UTF_8);
    }
  }

  private void makeDurable(Path path) throws IOException {
    var folder =
        new Folder(path, Files.readAttributes(path, BasicFileAttributes.class).creationTime());
    if (!durableFolders.contains(folder)) {
      sync(root);
      if (durableFolders.size() >= MAX_KNOWN_FOLDERS) {
        durableFolders.clear(); // Most are of collections that were dropped.
      }
      durableFolders.add(folder);
    }
  }

  @Override
  public Multipart multipart() {
    return new Parts();
  }

  @Override
  public Optional<InputStream> open(String key, long offset, long length) throws IOException {
    try {
      FileChannel file = FileChannel.open(root.resolve(key), READ);
      try {
        return Optional.of(Channels.newInputStream(file.position(offset)));
      } catch (IOException e) {
        file.close();
        throw e;
      }
    } catch (NoSuchFileException _) {
      requireUploads(); // An unmounted volume must not make every object look lost.

      return Optional.empty();
    }
  }

  @Override
  public boolean has(String key) {
    return Files.exists(root.resolve(key));
  }

  @Override
  public void delete(List<String> keys) throws IOException {
    IOException failure = null;
    for (String key : keys) {
      try {
        Files.deleteIfExists(root.resolve(key));
      } catch (IOException e) {
        failure = e; // One file that cannot be deleted must not keep the rest.
      }
    }
    if (failure != null) {
      throw failure;
    }
    for (Path folder : keys.stream().map(key -> parent(root.resolve(key))).distinct().toList()) {
      deleteIfEmpty(folder);
    }
  }

  private static void deleteIfEmpty(Path folder) throws IOException {
    try {
      Files.deleteIfExists(folder);
    } catch (DirectoryNotEmptyException _) {
      // It is still in use.
    }
  }

  /** A listing from the start belongs to a sweep, so it also clears what crashes left behind. */
  @Override
  public List<String> list(String only, String after, int limit) throws IOException {
    if (only.isEmpty() && after.isEmpty()) {
      deleteStaleUploads();
    }
    var keys = new ArrayList<String>();
    String firstFolder = after.substring(0, after.indexOf('/') + 1);
    for (String folder : only.isEmpty() ? sortedNames(root, "/", firstFolder) : List.of(only)) {
      Path path = root.resolve(folder);
      // An archive that cannot be read must not pass for one that is empty (OldCopyTest).
      boolean isListed = only.isEmpty() ? Files.isDirectory(path) : !Files.notExists(path);
      if (keys.size() < limit && !path.equals(uploads) && isListed) {
        List<String> names = only.isEmpty() ? filesIfReadable(path) : sortedNames(path, "", "");
        names.stream()
            .map(name -> folder + name)
            .filter(key -> key.compareTo(after) > 0)
            .limit(limit - keys.size())
            .forEach(keys::add);
      }
    }
    return keys;
  }

  /**
   * One folder that cannot be read, such as a volume's {@code lost+found}, must not fail a listing
   * of all. If it is a collection's, the scrub reports its files (DirectoryStoreTest).
   */
  private List<String> filesIfReadable(Path folder) {
    try {
      List<String> names = sortedNames(folder, "", "");
      if (names.isEmpty() && COLLECTION_FOLDER.matcher(folder.getFileName() + "/").matches()) {
        deleteIfEmpty(folder);
      }
      return names;
    } catch (IOException | UncheckedIOException _) {
      return List.of();
    }
  }

  @Override
  public void close() {}

  private List<String> sortedNames(Path folder, String suffix, String from) throws IOException {
    return lister.list(folder).stream()
        .map(entry -> entry.getFileName() + suffix)
        .filter(name -> name.compareTo(from) >= 0)
        .sorted()
        .toList();
  }

  static List<Path> entries(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.toList();
    }
  }

  private void deleteStaleUploads() throws IOException {
    Instant cutoff = Instant.now().minus(STALE);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(requireUploads(), "*.tmp")) {
      for (Path file : files) {
        try {
          if (Files.getLastModifiedTime(file).toInstant().isBefore(cutoff)) {
            Files.delete(file);
          }
        } catch (NoSuchFileException e) {
          // Its upload has just finished, or another process has cleared it.
        }
      }
    }
  }

  private static void sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, READ)) {
      channel.force(true);
    }
  }

  private static Path parent(Path path) {
    return Objects.requireNonNull(path.getParent());
  }
}
