package dev.tidemark.e2e;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.FeatureLevels;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Builds a release after this one, by patching today's source. It has one more feature level, which
 * gates a new message, log record and object format. Its new fields need no gate. Each process logs
 * the first of each of those that it reads, after {@link #READ}.
 */
final class NextRelease {
  static final String NAME = "next";
  static final int LEVEL = FeatureLevels.SUPPORTED.highest() + 1;
  static final String READ = "The next release has read its new ";

  private static final List<String> MODULES =
      List.of(
          "core/model",
          "core/protocol",
          "core/catalog",
          "core/planner",
          "engine",
          "server/runtime/wire");
  private static final String NEXT = "dev.tidemark.model.FeatureLevels.";

  private final Map<String, String> sources = new LinkedHashMap<>();

  private NextRelease() {}

  /** Returns the folder of its changed classes, which goes first on a class path. */
  static Path buildIn(Path dir) throws IOException, ClassNotFoundException {
    var next = new NextRelease();
    next.addLevel();
    next.addFields();
    next.addMessage();
    next.addLogRecord();
    next.addObjectFormat();
    return next.compile(dir);
  }

  private void addLevel() throws IOException {
    edit(
        "model.FeatureLevels",
        "SUPPORTED =[^;]*;",
        """
        SUPPORTED = new FeatureLevels(%d, %d);
        public static volatile boolean inForce;
        private static final java.util.Set<String> READ = java.util.concurrent.ConcurrentHashMap.newKeySet();
        public static void read(String what) { if (READ.add(what)) System.err.println("%s" + what); }
        """
            .formatted(LEVEL - 1, LEVEL, READ));
    edit("wire.Health", "String RELEASE =[^;]*;", "String RELEASE = \"" + NAME + "\";");
    edit(
        "wire.Identity",
        "level\\.accumulateAndGet",
        "if (committed == " + LEVEL + ") " + NEXT + "inForce = true; $0");
  }

  /** Every log entry, command and report gets one, which this release must skip. */
  private void addFields() throws IOException, ClassNotFoundException {
    edit(
        "model.FeatureLevels",
        "public boolean contains",
        """
        public record Added(java.util.List<String> words) {
          public static final Added VALUE = new Added(java.util.List.of("new"));
          public Added { if (VALUE != null && !words.isEmpty()) read("field"); }
        }
        $0""");
    addField("core.catalog.RecordBatch");
    addField("core.protocol.ToPeer$Command");
    addField("core.protocol.FromPeer$Report");
  }

  /** The constructor that the record had stays, for the classes that are not compiled again. */
  private void addField(String record) throws IOException, ClassNotFoundException {
    Class<?> type = Class.forName("dev.tidemark." + record);
    String names =
        Stream.of(type.getRecordComponents()).map(RecordComponent::getName).collect(joining(", "));
    edit(
        record.replaceFirst("\\$.*", ""),
        "record (" + type.getSimpleName() + ")\\(([^{]*)\\)([^{)]*\\{)",
        "record $1($2, "
            + NEXT
            + "Added added)$3 public $1($2) { this("
            + names
            + ", "
            + NEXT
            + "Added.VALUE); }");
  }

  private void addMessage() throws IOException {
    edit(
        "core.protocol.ToPeer", "interface ToPeer \\{", "$0 record Novelty() implements ToPeer {}");
    edit(
        "wire.PeerServer",
        "if \\(message instanceof ToPeer.Leading\\) \\{",
        "$0 if ("
            + NEXT
            + "inForce) connection.send(CoordinatorProtocol.TO_PEER, new ToPeer.Novelty());");
    edit(
        "wire.CoordinatorLink",
        "ToPeer message\\) \\{",
        "$0 if (message instanceof ToPeer.Novelty) { " + NEXT + "read(\"message\"); return; }");
  }

  private void addLogRecord() throws IOException {
    edit(
        "core.catalog.CatalogRecord",
        "interface CatalogRecord \\{",
        "$0 record Novelty() implements CatalogRecord {}");
    edit(
        "core.catalog.Catalog",
        "case CatalogRecord.LevelRaised",
        "case CatalogRecord.Novelty _ -> " + NEXT + "read(\"record\"); $0");
    edit(
        "core.planner.Planner",
        "void tick\\(\\) \\{",
        "$0 if (state.catalog().level() >= "
            + LEVEL
            + ") state.record(new CatalogRecord.Novelty());");
  }

  /** Rows objects get a format number that this release refuses. */
  private void addObjectFormat() throws IOException {
    edit(
        "engine.flat.RowsHeader",
        "putInt\\(format\\)",
        "putInt(" + NEXT + "inForce ? format + 100 : format)");
    edit(
        "engine.flat.RowsHeader",
        "int format = in.getInt\\(\\);",
        "int stored = in.getInt(), format = stored % 100; if (stored > 100) "
            + NEXT
            + "read(\"object\");");
  }

  private void edit(String type, String pattern, String replacement) throws IOException {
    Matcher place =
        Pattern.compile(pattern)
            .matcher(sources.containsKey(type) ? sources.get(type) : sourceOf(type));
    assertThat(place.find())
        .as("%s has changed, so update this patch's /%s/", type, pattern)
        .isTrue();
    sources.put(type, place.replaceFirst(replacement));
  }

  private static String sourceOf(String type) throws IOException {
    String file = "src/main/java/dev/tidemark/" + type.replace('.', '/') + ".java";
    return Files.readString(
        MODULES.stream()
            .map(module -> Path.of("../..", module, file))
            .filter(Files::exists)
            .findFirst()
            .orElseThrow(() -> new AssertionError(type + " has moved, so update this patch")));
  }

  private Path compile(Path dir) throws IOException {
    Path classes = Files.createDirectories(dir.resolve("classes"));
    var arguments =
        new ArrayList<>(
            List.of(
                "-proc:none",
                "-parameters",
                "-d",
                classes.toString(),
                "-cp",
                System.getProperty("java.class.path")));
    for (Map.Entry<String, String> source : sources.entrySet()) {
      Path file = dir.resolve(source.getKey().replaceFirst(".*\\.", "") + ".java");
      arguments.add(Files.writeString(file, source.getValue()).toString());
    }
    var errors = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(null, errors, errors, arguments.toArray(String[]::new));
    assertThat(status).as("%s", errors).isZero();
    return classes;
  }
}
