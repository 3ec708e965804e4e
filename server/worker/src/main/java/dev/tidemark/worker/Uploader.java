package dev.tidemark.worker;

import dev.tidemark.engine.BuiltIndex;
import dev.tidemark.engine.BuiltSegment;
import dev.tidemark.engine.SegmentFile;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Index;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.BlockChecksums;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.Payload;
import dev.tidemark.wire.RecentObjects;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Puts built objects in the store. Every attempt has a name of its own, so none is written twice.
 */
final class Uploader {
  /** Segments share files of up to this size, which go up side by side. */
  private static final long SHARED_FILE_BYTES = 1 << 20;

  /** A larger output gets a file for each object, so that a replaced index can leave the store. */
  private static final long SHARED_OUTPUT_BYTES = 4 << 20;

  /** A shared file is put together on the heap, which a converted segment may be too large for. */
  private static final long SHARED_SEAL_BYTES = 32 << 20;

  private final ObjectStore store;
  private final Threads threads;
  private final Litter litter;

  private final FileNames names;

  private final RecentObjects recent;

  Uploader(ObjectStore store, FileNames names, Threads threads, RecentObjects recent) {
    this.store = store;
    this.threads = threads;
    this.litter = new Litter(store, threads);
    this.names = names;
    this.recent = recent;
  }

  /** Uploads segments that compaction will soon replace, in as few requests as is quickest. */
  List<Content> uploadSeal(BuildRules rules, List<BuiltSegment> segments) throws IOException {
    return uploadSeal(rules, segments, (_, _) -> {});
  }

  /** The same. {@code named} gets each segment once it has a name, and before the store has it. */
  List<Content> uploadSeal(
      BuildRules rules, List<BuiltSegment> segments, BiConsumer<Content, BuiltSegment> named)
      throws IOException {
    return upload(rules, segments, SHARED_SEAL_BYTES, named);
  }

  /** Uploads segments that may stay for long. */
  List<Content> uploadOutputs(BuildRules rules, List<BuiltSegment> segments) throws IOException {
    return upload(rules, segments, SHARED_OUTPUT_BYTES, (_, _) -> {});
  }

  /** Uploads small segments as one file, or nothing if there are none. */
  List<Content> uploadAsOne(BuildRules rules, List<BuiltSegment> segments) throws IOException {
    return segments.isEmpty() ? List.of() : uploadTogether(rules, segments, (_, _) -> {});
  }

  /** Neighbours of up to {@code sharedBytes} share files. */
  private List<Content> upload(
      BuildRules rules,
      List<BuiltSegment> segments,
      long sharedBytes,
      BiConsumer<Content, BuiltSegment> named)
      throws IOException {
    var files = new ArrayList<List<BuiltSegment>>();
    long room = 0;
    for (BuiltSegment segment : segments) {
      boolean apart = segment.length() > sharedBytes;
      if (apart || segment.length() > room) {
        files.add(new ArrayList<>());
        room = apart ? 0 : SHARED_FILE_BYTES;
      }
      files.getLast().add(segment);
      room -= segment.length();
    }
    return threads
        .map(
            files,
            file ->
                file.getFirst().length() > sharedBytes
                    ? List.of(uploadApart(rules, file.getFirst()))
                    : uploadTogether(rules, file, named))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  StoredObject uploadObject(BuildRules rules, byte[] bytes) throws IOException {
    int checksum = StoredObject.checksum(ByteBuffer.wrap(bytes));
    return new StoredObject(put(rules, Payload.of(bytes)), 0, bytes.length, checksum);
  }

  Index uploadIndex(BuildRules rules, BuiltIndex index) throws IOException {
    Index uploaded = index.at(put(rules, Payload.of(List.of(index.bytes()))), 0);
    remember(uploaded, index);
    return uploaded;
  }

  /** Deletes the files of a change that can never be saved. */
  void discard(Change change) {
    litter.add(change.objects().stream().map(StoredObject::file).distinct().toList());
  }

  private List<Content> uploadTogether(
      BuildRules rules, List<BuiltSegment> segments, BiConsumer<Content, BuiltSegment> named)
      throws IOException {
    SegmentFile file = SegmentFile.of(names.fresh(rules), segments);
    for (int i = 0; i < segments.size(); i++) {
      named.accept(file.contents().get(i), segments.get(i));
    }
    put(file.name(), Payload.of(file.bytes()));
    var contents = new ArrayList<Content>();
    for (Content content : file.contents()) {
      contents.add(uploaded(segments.get(contents.size()), content.rows(), content.indexes()));
    }
    return contents;
  }

  private Content uploadApart(BuildRules rules, BuiltSegment segment) throws IOException {
    ByteBuffer rows = segment.rows();
    var payloads = new ArrayList<Payload>();
    payloads.add(
        Payload.of(
            BlockChecksums.suit(rows.remaining())
                ? List.of(rows, BlockChecksums.listFor(rows))
                : List.of(rows)));
    segment.indexes().forEach(index -> payloads.add(Payload.of(List.of(index.bytes()))));
    List<String> files = threads.map(payloads, payload -> put(rules, payload));
    var indexes = new ArrayList<Index>();
    for (BuiltIndex index : segment.indexes()) {
      indexes.add(index.at(files.get(1 + indexes.size()), 0));
    }
    int crc32c = StoredObject.checksum(rows);
    return uploaded(
        segment, new StoredObject(files.getFirst(), 0, rows.remaining(), crc32c), indexes);
  }

  private Content uploaded(BuiltSegment segment, StoredObject rows, List<Index> indexes) {
    if (segment.rows().hasArray()) {
      recent.put(rows, SpillOutput.arrayOf(segment.rows()));
    }
    for (int i = 0; i < indexes.size(); i++) {
      remember(indexes.get(i), segment.indexes().get(i));
    }
    return segment.with(rows, indexes);
  }

  /** Builds read only rows, so an index is kept only if it may be delivered. */
  private void remember(Index index, BuiltIndex built) {
    if (built.bytes().remaining() <= DirectDelivery.MAX_JOB_BYTES) {
      recent.put(index.object(), SpillOutput.arrayOf(built.bytes()));
    }
  }

  /** Returns the file's name. */
  private String put(BuildRules rules, Payload payload) throws IOException {
    return put(names.fresh(rules), payload);
  }

  private String put(String name, Payload payload) throws IOException {
    try {
      store.put(name, payload);
      return name;
    } catch (IOException e) {
      litter.add(List.of(name));
      throw e;
    }
  }
}
