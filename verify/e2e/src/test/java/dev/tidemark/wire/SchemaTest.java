package dev.tidemark.wire;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.protocol.Call;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Checks that all that is sent or stored can be exchanged with the release that {@link #FILE}
 * describes. Additions pass. Each release rewrites the file, and its diff lists what the release
 * must gate:
 *
 * <pre>./mvnw -q -pl verify/e2e -am test -Dtest=SchemaTest -Dschema.rewrite</pre>
 */
class SchemaTest {
  private static final Path FILE = Path.of("../../server/runtime/wire/schema.txt");
  private static final String SEPARATOR = "; ";

  /** No two releases exchange these, since an upgrade begins with every tail flushed. */
  private static final Pattern OF_TAILS = Pattern.compile("\\bTail(News|Progress)\\b");

  /** The components, subtypes or constants of each type, and the types of each method or topic. */
  private final Map<String, List<String>> described = new TreeMap<>();

  @Test
  void nothingIsRemovedMovedOrRetyped() throws IOException, IllegalAccessException {
    for (JavaClass type :
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.tidemark")) {
      describeWhatIsEncodedBy(type);
    }
    if (Boolean.getBoolean("schema.rewrite")) {
      Files.write(
          FILE,
          described.entrySet().stream()
              .map(each -> each.getKey() + " (" + String.join(SEPARATOR, each.getValue()) + ")")
              .toList());
    }
    List<String> released = Files.readAllLines(FILE);
    assertSoftly(
        softly -> {
          softly.assertThat(released).isNotEmpty();
          for (String line : released) {
            String name = line.substring(0, line.indexOf(" ("));
            String parts = line.substring(name.length() + 2, line.length() - 1);
            List<String> now = described.getOrDefault(name, List.of());
            if (OF_TAILS.matcher(name).find()) {
              continue;
            }
            if (name.startsWith("choice")) {
              softly.assertThat(now).as(name).contains(parts.split(SEPARATOR));
            } else if (!parts.isEmpty()) {
              softly.assertThat(now).as(name).startsWith(parts.split(SEPARATOR));
            }
          }
        });
  }

  private void describeWhatIsEncodedBy(JavaClass type) throws IllegalAccessException {
    for (JavaField field : type.getFields()) {
      if (field.getModifiers().contains(JavaModifier.STATIC)
          && Stream.of(Method.class, Topic.class, Codec.class)
              .anyMatch(field.getRawType()::isEquivalentTo)) {
        Field constant = field.reflect();
        constant.setAccessible(true);
        switch (constant.get(null)) {
          case Method<?, ?> method ->
              described.put(
                  "method " + method.id(),
                  List.of(describe(method.request()), describe(method.reply())));
          case Topic<?> topic ->
              described.put("topic " + topic.id(), List.of(describe(topic.codec())));
          case Object codec -> describe((Codec<?>) codec);
        }
      }
    }
    // Whatever decodes a value, or names a call's reply, has its class as a literal.
    type.getCodeUnits().stream()
        .filter(
            code ->
                (type.isAssignableTo(Call.class) && code.getName().equals("replyType"))
                    || code.getMethodCallsFromSelf().stream()
                        .anyMatch(
                            call ->
                                Stream.of(Format.class, Codec.class)
                                    .anyMatch(call.getTargetOwner()::isEquivalentTo)))
        .filter(code -> !code.getName().equals("<clinit>"))
        .flatMap(code -> code.getReferencedClassObjects().stream())
        .forEach(literal -> describe(Schema.of(literal.getValue().reflect())));
  }

  private String describe(Codec<?> codec) {
    return codec instanceof RecordCodec<?> records ? describe(records.schema) : "bytes";
  }

  /** Notes the type and all that it contains, and returns its name. */
  private String describe(Schema schema) {
    String name = schema.type.getTypeName().replaceFirst(".*\\.", "").replace('$', '.');
    String key =
        (schema.kind == Schema.Kind.RECORD ? "record " : "choice ")
            + schema.type.getName().replace("dev.tidemark.", "").replace('$', '.');
    Stream<String> parts =
        IntStream.range(0, schema.partCount()).mapToObj(place -> describe(schema, place));
    switch (schema.kind) {
      case LIST, SET, MAP -> name += parts.collect(joining(", ", "<", ">"));
      case JSON -> name += " as CBOR";
      case ENUM ->
          described.put(
              key,
              Stream.of(schema.type.getEnumConstants())
                  .map(constant -> ((Enum<?>) constant).name())
                  .toList());
      case RECORD, ONE_OF -> {
        if (described.putIfAbsent(key, List.of()) == null) {
          described.put(key, (schema.kind == Schema.Kind.RECORD ? parts : parts.sorted()).toList());
        }
      }
      default -> {}
    }
    return name;
  }

  private String describe(Schema schema, int place) {
    String type = describe(schema.part(place));
    return schema.kind == Schema.Kind.RECORD
        ? type
            + (schema.isNullable(place) ? "? " : " ")
            + schema.type.getRecordComponents()[place].getName()
        : type;
  }
}
