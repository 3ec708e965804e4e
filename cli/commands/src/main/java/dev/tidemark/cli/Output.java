package dev.tidemark.cli;

import dev.tidemark.api.Json;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Where a command prints, and whether for people or for scripts. */
public final class Output {
  private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}&&[^\\n]]");

  @Spec public CommandSpec spec;

  @Option(names = "--json", description = "Print JSON, for scripts.")
  public boolean json;

  /** Prints a command's result. */
  public void result(Object value, Supplier<String> text) {
    PrintWriter out = spec.commandLine().getOut();
    out.println(json ? Json.MAPPER.writeValueAsString(value) : masked(text.get()).stripTrailing());
    if (out.checkError()) {
      throw cutOff();
    }
  }

  static UncheckedIOException cutOff() {
    return new UncheckedIOException(
        new IOException(
            "the output could not be written whole: is its disk full, or its pipe closed?"));
  }

  /** Prints a remark, where it does not mix with the result. */
  public void note(String text) {
    err().println(masked(text));
  }

  public PrintWriter err() {
    return spec.commandLine().getErr();
  }

  static boolean isTerminal() {
    return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  }

  /** Rows hold anybody's text, which must not drive the terminal. */
  static String masked(String text) {
    return CONTROL.matcher(text).replaceAll("?");
  }
}
