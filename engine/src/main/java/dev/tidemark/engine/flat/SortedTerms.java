package dev.tidemark.engine.flat;

import dev.tidemark.engine.ShardHash;
import dev.tidemark.engine.SpillOutput;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/**
 * What a {@link TextIndex} of any format is laid out from.
 *
 * @param entries each term with its rows, in the order of the terms' bytes
 * @param places where each entry starts
 * @param lengths how many words each row has
 */
@SuppressWarnings("ArrayRecordComponent")
record SortedTerms(ByteBuffer entries, int[] places, int[] lengths) {
  /** Writes an index's body, without any guides, into an empty output. */
  TextIndex write(SpillOutput out, int format) {
    int[] written = format == IndexObject.FORMAT_6 ? writeInOrder(out) : writeInBuckets(out);
    if (format != IndexObject.FORMAT_2) {
      Numbers.write(out, written, TextIndex.placeWidth(entries.limit(), format));
      Numbers.writeWithWidth(out, lengths);
    }
    return new TextIndex(null, lengths.length, out.read(), 0, format);
  }

  private int[] writeInOrder(SpillOutput out) {
    out.writeInt(places.length);
    out.writeInt(entries.limit());
    out.writeBytes(entries, 0, entries.limit());
    return places;
  }

  /** Within a bucket, terms stand in the order of their bytes. Returns their new places. */
  private int[] writeInBuckets(SpillOutput out) {
    var firstOf = new int[Math.max(1, places.length)];
    var following = new int[places.length];
    Arrays.fill(firstOf, -1);
    var text = new byte[0];
    for (int term = places.length - 1; term >= 0; term--) {
      int length = TextIndex.textLength(entries, places[term]);
      text = ArrayUtil.growNoCopy(text, length);
      entries.get(places[term] + TextIndex.TEXT_AT, text, 0, length);
      int bucket = ShardHash.shard(text, 0, length, firstOf.length);
      following[term] = firstOf[bucket];
      firstOf[bucket] = term;
    }
    var moved = new int[places.length];
    int offset = 0;
    out.writeInt(firstOf.length);
    out.writeInt(offset);
    for (int first : firstOf) {
      for (int term = first; term >= 0; term = following[term]) {
        moved[term] = offset;
        offset += entryLength(term);
      }
      out.writeInt(offset);
    }
    for (int first : firstOf) {
      for (int term = first; term >= 0; term = following[term]) {
        out.writeBytes(entries, places[term], entryLength(term));
      }
    }
    return moved;
  }

  private int entryLength(int term) {
    return (term + 1 < places.length ? places[term + 1] : entries.limit()) - places[term];
  }
}
