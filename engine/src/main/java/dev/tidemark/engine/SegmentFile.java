package dev.tidemark.engine;

import dev.tidemark.model.Content;
import dev.tidemark.model.FileName;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Segments laid end to end, so that they take one upload. */
@SuppressWarnings("ArrayRecordComponent")
public record SegmentFile(String name, byte[] bytes, List<Content> contents) {
  /** Lays out {@code segments} for a file of that {@link FileName}. */
  public static SegmentFile of(String name, List<BuiltSegment> segments) {
    var file =
        ByteBuffer.allocate(
            Math.toIntExact(segments.stream().mapToLong(BuiltSegment::length).sum()));
    var contents = new ArrayList<Content>();
    for (BuiltSegment segment : segments) {
      contents.add(segment.at(name, file.position()));
      segment.buffers().forEach(object -> file.put(object.duplicate()));
    }
    return new SegmentFile(name, file.array(), List.copyOf(contents));
  }
}
