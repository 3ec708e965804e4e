package dev.tidemark.cli;

import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** How far back the archive goes. */
final class HistoryOption {
  @Option(
      names = "--history",
      paramLabel = "TIME",
      converter = Length.class,
      description =
          "Keep every state of this long restorable, as in 24h. Default: only the latest.")
  Duration length = Duration.ZERO;

  String[] arguments() {
    return length.isZero() ? new String[0] : new String[] {"--history", length.toSeconds() + "s"};
  }

  static final class Length implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      if (text.equals("0")) {
        return Duration.ZERO;
      }
      if (!text.matches("[0-9]{1,9}[smhd]")) {
        throw new TypeConversionException("give a whole number and s, m, h or d, such as 24h");
      }
      return Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
    }
  }
}
