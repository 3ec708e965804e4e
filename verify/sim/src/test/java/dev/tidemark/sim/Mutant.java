package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Constructor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** Tidemark with one source file of the core changed, in a class loader of its own. */
final class Mutant extends ClassLoader {
  private final Path classes;

  /**
   * {@code edits} are pairs: code that occurs once, whatever its line breaks, and its replacement.
   */
  Mutant(Path folder, String file, String... edits) throws IOException {
    super(Mutant.class.getClassLoader());
    classes = folder;
    String text = Files.readString(sourceOf(file));
    for (int i = 0; i < edits.length; i += 2) {
      String code = edits[i];
      String pattern =
          Stream.of(code.split(" ")).map(Pattern::quote).collect(Collectors.joining("\\s*"));
      Matcher place = Pattern.compile(pattern).matcher(text);
      assertThat(place.results().count()).as("places in %s that read: %s", file, code).isOne();
      text = place.replaceFirst(Matcher.quoteReplacement(edits[i + 1]));
    }
    Path source = folder.resolve(Path.of(file).getFileName());
    Files.writeString(source, text);
    String[] arguments = {"-proc:none", "-d", folder.toString(), source.toString()};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
  }

  private static Path sourceOf(String file) throws IOException {
    try (Stream<Path> modules = Files.list(Path.of("../../core"))) {
      return modules
          .map(module -> module.resolve("src/main/java/dev/tidemark/core").resolve(file))
          .filter(Files::exists)
          .findFirst()
          .orElseThrow(() -> new AssertionError(file + " has moved, so update its mutants"));
    }
  }

  /** Runs a trial against the changed code. */
  String run(Class<? extends Supplier<String>> trial) throws ReflectiveOperationException {
    Constructor<?> constructor = loadClass(trial.getName()).getDeclaredConstructor();
    constructor.setAccessible(true);
    return (String) ((Supplier<?>) constructor.newInstance()).get();
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith("dev.tidemark.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : findClass(name);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    String file = name.replace('.', '/') + ".class";
    Path changed = classes.resolve(file);
    try (InputStream in =
        Files.exists(changed) ? Files.newInputStream(changed) : getResourceAsStream(file)) {
      byte[] bytes = in.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
