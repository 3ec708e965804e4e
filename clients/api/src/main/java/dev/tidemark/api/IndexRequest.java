package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The wanted settings of one field's index. What is left out takes its default. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record IndexRequest(
    @Nullable String analyzer, @Nullable Integer m, @Nullable Integer efConstruction) {
  /** The analyzers that a text index may use. The first is the default. */
  public static final List<String> ANALYZERS =
      List.of(
          "folded",
          "english_folded",
          "danish",
          "dutch",
          "finnish",
          "french",
          "german",
          "italian",
          "norwegian",
          "portuguese",
          "russian",
          "spanish",
          "swedish",
          "standard",
          "english",
          "whitespace");

  /** Asking for an analyzer is asking for its newest revision. */
  private static final Integer NEWEST_REVISION = 2;

  private static final List<String> NEVER_REVISED = List.of("standard", "english", "whitespace");

  static final IndexRequest DEFAULTS = new IndexRequest(null, null, null);

  public static IndexRequest of(IndexSettings settings) {
    return switch (settings) {
      case IndexSettings.Text text -> new IndexRequest(text.analyzer(), null, null);
      case IndexSettings.Vector vector ->
          new IndexRequest(null, vector.m(), vector.efConstruction());
      case IndexSettings.Opaque _ -> throw Checks.bad("an opaque index is swapped by its pipeline");
    };
  }

  /** The whole settings for the field of that name, or a {@code bad_request}. */
  public IndexSettings settingsFor(List<Field> fields, String name) {
    FieldType type =
        fields.stream()
            .filter(field -> field.name().equals(name))
            .findFirst()
            .orElseThrow(() -> Checks.bad("the collection has no field " + Checks.quote(name)))
            .type();
    return switch (type) {
      case TEXT -> text(name);
      case VECTOR -> vector(name);
      default -> throw Checks.bad("field \"" + name + "\" has no index: only text and vectors do");
    };
  }

  private IndexSettings text(String field) {
    if (m != null || efConstruction != null) {
      throw Checks.bad("text field \"" + field + "\" takes analyzer, not m or ef_construction");
    }
    String name = analyzer == null ? ANALYZERS.getFirst() : analyzer;
    if (!ANALYZERS.contains(name)) {
      throw Checks.bad("analyzer must be one of " + ANALYZERS + ", not " + Checks.quote(name));
    }
    return new IndexSettings.Text(name, NEVER_REVISED.contains(name) ? null : NEWEST_REVISION);
  }

  private IndexSettings vector(String field) {
    if (analyzer != null) {
      throw Checks.bad("vector field \"" + field + "\" takes m and ef_construction, not analyzer");
    }
    var settings =
        new IndexSettings.Vector(m == null ? 16 : m, efConstruction == null ? 100 : efConstruction);
    Checks.between("m", settings.m(), 2, 128);
    Checks.between("ef_construction", settings.efConstruction(), 8, 1024);
    return settings;
  }
}
