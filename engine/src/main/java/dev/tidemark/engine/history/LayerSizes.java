package dev.tidemark.engine.history;

import dev.tidemark.api.Row;
import dev.tidemark.api.RowFields;
import dev.tidemark.model.ColumnPatches;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.UnicodeUtil;

/** Applies {@link ColumnPatches} to a line. */
public final class LayerSizes {
  private LayerSizes() {}

  /** An upsert is none, since it may make a whole row. */
  public static boolean isColumnPatch(Row line) {
    return !line.edit().upsert() && namesOnlyColumns(line);
  }

  /** Whether it acts as a column patch on a row that exists. */
  public static boolean namesOnlyColumns(Row line) {
    if (!line.edit().patch()) {
      return false;
    }
    for (Field field : namedBy(line)) {
      if (!ColumnPatches.covers(field)) {
        return false;
      }
    }
    return true;
  }

  /** Whether it sets or removes one. */
  public static boolean namesVector(Row line) {
    return namedBy(line).stream().anyMatch(field -> field.type() == FieldType.VECTOR);
  }

  /** The most that a column patch adds to a copy's layers. */
  public static long of(Row patch) {
    long bytes = ColumnPatches.rowBytes(patch.values().fields().size());
    for (Field field : namedBy(patch)) {
      List<?> values = RowFields.itemsOf(patch.values().get(field.name()));
      long textBytes = 0;
      if (field.type() == FieldType.KEYWORD || field.type() == FieldType.DATE) {
        for (Object value : values) {
          String text = value.toString();
          textBytes += UnicodeUtil.calcUTF16toUTF8Length(text, 0, text.length());
        }
      }
      bytes += ColumnPatches.fieldBytes(field.type(), values.size(), textBytes);
    }
    return bytes;
  }

  /** The fields that a line sets or removes. */
  private static List<Field> namedBy(Row line) {
    List<Field> fields = line.values().fields();
    var named = new ArrayList<Field>(line.values().size());
    for (byte field : line.values().shape()) {
      named.add(fields.get(RowFields.placeOf(field)));
    }
    if (!line.edit().removed().isEmpty()) {
      fields.stream().filter(it -> line.edit().removed().contains(it.name())).forEach(named::add);
    }
    return named;
  }
}
