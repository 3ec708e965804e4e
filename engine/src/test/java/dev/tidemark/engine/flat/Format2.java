package dev.tidemark.engine.flat;

import dev.tidemark.engine.IndexLabel;
import java.util.List;

/** Writes what a pipeline that keeps to format 2 would. */
public final class Format2 {
  private Format2() {}

  public static byte[] index(IndexLabel label, List<Object> values) {
    return IndexObject.write(label, values, false, IndexObject.FORMAT_2);
  }
}
