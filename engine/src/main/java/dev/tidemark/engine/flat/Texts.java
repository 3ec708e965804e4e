package dev.tidemark.engine.flat;

import dev.tidemark.engine.SpillOutput;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * One field's text of every row, read in place. A large segment keeps each distinct word once, and
 * a row as the numbers of its words. Unlike a compressed block, a row is then read by itself.
 */
final class Texts {
  static final byte PLAIN = 0;
  static final byte WORDS = 1;

  /** Follows each text of an array. UTF-8 has no such byte. */
  static final byte END_OF_ITEM = (byte) 0xFF;

  private final ByteBuffer bytes;
  private final @Nullable Strings words;
  private final Strings rows;

  Texts(ByteBuffer bytes, int at) {
    this.bytes = bytes;
    words = bytes.get(at) == WORDS ? new Strings(bytes, at + 1) : null;
    rows = new Strings(bytes, words == null ? at + 1 : words.end());
  }

  /** Each row's text, or the numbers of its {@link #words}. */
  Strings rows() {
    return rows;
  }

  /** The distinct words, or null if the texts are stored as they are. */
  @Nullable Strings words() {
    return words;
  }

  /** Gives the numbers of a row's {@link #words}. */
  void forEachWord(int row, IntConsumer each) {
    forEachWord(row, Integer.MAX_VALUE, each);
  }

  void forEachWord(int row, int most, IntConsumer each) {
    int end = rows.offset(row + 1);
    for (int at = rows.offset(row), left = most; at < end && left > 0; left--) {
      int code = bytes.getInt(at);
      each.accept(numberIn(code));
      at += lengthOf(code);
    }
  }

  /**
   * A number of up to four bytes is read without a branch, which would often be mispredicted and
   * make each word's misses of the cache wait for those of the last.
   */
  private static int numberIn(int code) {
    return Integer.compress(
        code & (-1 >>> (Integer.SIZE - Byte.SIZE * lengthOf(code))), 0x7F7F7F7F);
  }

  static int codeLength(int number) {
    return 1 + (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(number | 1)) / 7;
  }

  static void writeWord(SpillOutput out, int number) {
    int length = codeLength(number);
    int marks = 0x80808080 & ((1 << (Byte.SIZE * (length - 1))) - 1);
    out.writeLowBytes(Integer.expand(number, 0x7F7F7F7F) | marks, length);
  }

  private static int lengthOf(int code) {
    return (Integer.numberOfTrailingZeros(~code & 0x80808080) + 1) / Byte.SIZE;
  }

  /** About the bytes of a row's UTF-8. */
  long length(int row) {
    Strings known = words;
    if (known == null) {
      return rows.length(row);
    }
    long[] length = {0};
    forEachWord(row, word -> length[0] += known.length(word) + 1);
    return length[0];
  }

  /** Appends a row's UTF-8. */
  void append(int row, BytesRefBuilder text) {
    if (words == null) {
      rows.append(row, text);
      return;
    }
    int at = rows.offset(row);
    int end = rows.offset(row + 1);
    if (at == end) {
      return;
    }
    while (at < end) {
      int code = bytes.getInt(at);
      words.append(numberIn(code), text);
      text.append((byte) ' ');
      at += lengthOf(code);
    }
    text.setLength(text.length() - 1);
  }

  /** A row's one text, or those of its array. */
  List<String> read(int row, boolean array) {
    var text = new BytesRefBuilder();
    text.grow(words == null ? 0 : 8 * rows.length(row));
    append(row, text);
    if (!array) {
      return List.of(new String(text.bytes(), 0, text.length(), StandardCharsets.UTF_8));
    }
    var items = new ArrayList<String>();
    for (int from = 0, at = 0; at < text.length(); at++) {
      if (text.byteAt(at) == END_OF_ITEM) {
        items.add(new String(text.bytes(), from, at - from, StandardCharsets.UTF_8));
        from = at + 1;
      }
    }
    return items;
  }
}
