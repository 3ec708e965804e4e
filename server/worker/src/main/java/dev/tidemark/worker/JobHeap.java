package dev.tidemark.worker;

import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Content;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.WriteLog;
import java.util.List;

/**
 * What jobs take of a worker's heap. A job holds one output at a time, however much it reads.
 * {@code LargeBuildTest} holds the engine to these figures, with the rows that are hardest on each.
 *
 * @param onDisk whether the engine builds on the disk
 */
record JobHeap(long heapBytes, boolean onDisk) {
  /** What a worker needs beside its largest build. */
  private static final long SPARED_BYTES = 1L << 30;

  /** The most that any rows take on their way to the disk, for each byte of their segment. */
  private static final int MOST_PER_BYTE = 6;

  private static final int PER_ROW = 64;
  private static final int PER_GRAPH_ROW = 512;
  private static final int PER_INDEX_BYTE = 3;

  /** The charge of the largest segment that it can build. */
  long maxSegmentBytes() {
    long onHeap = heapBytes / 2 / BuildMemory.HEAP_PER_BYTE;
    return onDisk ? Math.max(onHeap, (heapBytes - SPARED_BYTES) / MOST_PER_BYTE) : onHeap;
  }

  /** What long jobs share. */
  long shareOfJobs() {
    return heapBytes / 2;
  }

  long neededBy(Job job) {
    return switch (job) {
      case Job.Compact it -> ofCopied(it.rules(), it.inputs(), patchedBytes(it));
      case Job.Rebuild it -> ofCopied(it.rules(), List.of(Piece.whole(it.segment())), 0);
      case Job.Fold it ->
          ofParsed(
              it.rules(), it.inputs().stream().map(Piece::whole).mapToLong(JobHeap::bytesOf).sum());
      case Job.Convert it ->
          ofParsed(it.rules(), it.inputs().stream().mapToLong(JobHeap::bytesOf).sum());
      case Job.Flush it ->
          ofParsed(it.rules(), WriteLog.of(it.entries()).heapBytes())
              + (onDisk ? MOST_PER_BYTE : BuildMemory.HEAP_PER_BYTE)
                  * it.inputs().stream().mapToLong(JobHeap::bytesOf).sum();
      default -> 0;
    };
  }

  /** A patch is small, and the row that it is settled into may be as large as any. */
  private static long patchedBytes(Job.Compact compact) {
    if (compact.context() == null) {
      return 0;
    }
    return compact.inputs().stream().mapToLong(piece -> piece.content().editCount()).sum()
        * compact.context().stream()
            .mapToLong(
                piece ->
                    bytesOf(Piece.whole(piece.segment())) / Math.max(1, piece.content().rowCount()))
            .max()
            .orElse(0);
  }

  /** What it takes to build from so many bytes of rows that are parsed or converted. */
  private static long ofParsed(BuildRules rules, long bytes) {
    return BuildMemory.HEAP_PER_BYTE * Math.min(bytes, rules.maxSegmentBytes());
  }

  /** What it takes to copy the rows of some pieces, beside so many bytes that are parsed. */
  private long ofCopied(BuildRules rules, List<Piece> pieces, long parsedBytes) {
    boolean graphs =
        rules.spec().fields().stream().anyMatch(field -> field.type() == FieldType.VECTOR);
    long bytes = 0;
    double forRows = 0;
    double forIndexes = 0;
    for (Piece piece : pieces) {
      Content content = piece.content();
      long whole = bytesOf(Piece.whole(piece.segment()));
      long rows = content.rows().length();
      int perRow = PER_ROW + (graphs ? PER_GRAPH_ROW : 0);
      double share = (double) bytesOf(piece) / whole;
      forRows += share * (rows + (long) perRow * content.rowCount());
      forIndexes += share * PER_INDEX_BYTE * (whole - rows);
      bytes += bytesOf(piece);
    }
    double oneOutput = Math.min(1, (double) rules.maxSegmentBytes() / bytes);
    // Texts are analysed in runs of a thirty-second of the heap, however small their index.
    long copied = (long) (oneOutput * forRows + Math.max(oneOutput * forIndexes, heapBytes / 32.0));
    long onHeap = ofParsed(rules, bytes + parsedBytes);
    return onDisk ? Math.min(onHeap, copied + ofParsed(rules, parsedBytes)) : onHeap;
  }

  private static long bytesOf(Piece piece) {
    return piece.content().objects().stream().mapToLong(StoredObject::length).sum()
        * piece.shards().size()
        / piece.content().shards().size();
  }
}
