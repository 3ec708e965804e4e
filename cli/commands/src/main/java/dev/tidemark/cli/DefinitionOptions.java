package dev.tidemark.cli;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Residency;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The flags that define a new collection. */
final class DefinitionOptions {
  @Option(
      names = "--field",
      paramLabel = "NAME:TYPE",
      split = ",",
      converter = FieldConverter.class,
      description =
          "A field: text, keyword, long, double, boolean, date, vector:DIMENSIONS or vector:DIMENSIONS:int8.")
  List<Field> fields = new ArrayList<>();

  @Option(names = "--shards", paramLabel = "N", description = "Default: 16.")
  @Nullable Integer shards;

  @Option(names = "--copies", paramLabel = "N", description = "Of each shard. Default: 2.")
  @Nullable Integer copies;

  @Option(names = "--cell", paramLabel = "NAME", description = "Default: the one with most room.")
  @Nullable String cell;

  @Option(
      names = "--residency",
      paramLabel = "RESIDENCY",
      description = "on_demand lets it sleep while nobody searches it. Default: memory.")
  @Nullable Residency residency;

  CreateRequest with(List<Field> allFields) {
    return new CreateRequest(shards, copies, allFields, null, 0, cell).withResidency(residency);
  }

  /** {@code existing} with each of {@code given} in place of any field of its name, or added. */
  static List<Field> overlay(List<Field> existing, List<Field> given) {
    var byName = new LinkedHashMap<String, Field>();
    Stream.concat(existing.stream(), given.stream())
        .forEach(field -> byName.put(field.name(), field));
    return List.copyOf(byName.values());
  }

  /** Fields as {@code --field} takes them. */
  static String format(List<Field> fields) {
    return fields.stream()
        .map(
            field ->
                field.name()
                    + ":"
                    + field.type().name().toLowerCase(Locale.ROOT)
                    + (field.dimensions() == 0 ? "" : ":" + field.dimensions())
                    + (field.quantize() == null ? "" : ":int8"))
        .collect(Collectors.joining(","));
  }

  static final class FieldConverter implements ITypeConverter<Field> {
    private static final Pattern FORM =
        Pattern.compile(
            "(.+)[:=](?:(text|keyword|long|double|boolean|date)|vector:(\\d{1,9})(:int8)?)");

    @Override
    public Field convert(String text) {
      Matcher field = FORM.matcher(text.strip());
      if (!field.matches()) {
        throw new TypeConversionException(
            "'%s' is not NAME:TYPE, with text, keyword, long, double, boolean, date or vector:DIMENSIONS[:int8]"
                .formatted(text));
      }
      return field.group(2) == null
          ? new Field(
              field.group(1),
              FieldType.VECTOR,
              Integer.parseInt(field.group(3)),
              field.group(4) == null ? null : Field.Quantization.INT8)
          : Field.of(field.group(1), FieldType.valueOf(field.group(2).toUpperCase(Locale.ROOT)));
    }
  }
}
