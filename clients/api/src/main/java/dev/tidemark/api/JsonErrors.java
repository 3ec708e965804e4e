package dev.tidemark.api;

import dev.tidemark.model.TidemarkException;
import java.util.Arrays;
import java.util.Collection;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.InputCoercionException;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.databind.exc.InvalidNullException;
import tools.jackson.databind.exc.InvalidTypeIdException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;

/** Puts Jackson's complaints in the user's terms: JSON keys and values, not Java classes. */
public final class JsonErrors {
  /** Where Jackson's messages turn to its own settings. */
  private static final Pattern ADVICE =
      Pattern.compile(
          "(: [^:]*Feature| \\(consider| \\(not recognized as| \\(for | \\(start marker).*",
          Pattern.DOTALL);

  private JsonErrors() {}

  public static String describe(JacksonException e) {
    String path = path(e);
    String problem = problem(e);
    return Checks.printable(path.isEmpty() ? problem : path + ": " + problem);
  }

  private static String problem(JacksonException e) {
    if (e.getCause() instanceof TidemarkException refusal) {
      return refusal.getMessage();
    }
    return switch (e) {
      case UnrecognizedPropertyException unknown ->
          "unknown key. The keys here are "
              + unknown.getKnownPropertyIds().stream()
                  .map(String::valueOf)
                  .sorted()
                  .collect(Collectors.joining(", "));
      case InvalidNullException _ -> "null is not allowed here";
      case InvalidTypeIdException _ -> "the type is missing or unknown";
      case MismatchedInputException mismatch -> "expected " + kind(mismatch.getTargetType());
      case StreamConstraintsException _ ->
          "the JSON is nested more than "
              + Limits.MAX_NESTING
              + " deep, or has an oversized key, string or number";
      case InputCoercionException _ -> "the number is out of range";
      case UnexpectedEndOfInputException _ -> "the JSON ends too soon";
      case StreamReadException syntax ->
          "bad JSON"
              + column(syntax.getLocation())
              + ": "
              + ADVICE.matcher(syntax.getOriginalMessage()).replaceFirst("");
      default -> "the value is not valid";
    };
  }

  private static String column(@Nullable TokenStreamLocation at) {
    return at == null || at.getCharOffset() < 0
        ? ""
        : " near character " + (at.getCharOffset() + 1);
  }

  private static String kind(@Nullable Class<?> type) {
    if (type == null) {
      return "another kind of value";
    } else if (type.isEnum()) {
      return Arrays.stream(type.getEnumConstants())
          .map(Json.MAPPER::writeValueAsString)
          .collect(Collectors.joining(", ", "one of ", ""));
    } else if (type.isArray() || Collection.class.isAssignableFrom(type)) {
      return "an array";
    }
    return switch (type.getSimpleName()) {
      case "String", "ShardSet" -> "a string";
      case "int", "Integer", "long", "Long" -> "a whole number";
      case "float", "Float", "double", "Double" -> "a number";
      case "boolean", "Boolean" -> "true or false";
      default -> "one JSON object";
    };
  }

  private static String path(JacksonException e) {
    var path = new StringBuilder();
    for (JacksonException.Reference step : e.getPath()) {
      if (step.getPropertyName() != null) {
        path.append(path.isEmpty() ? "" : ".").append(step.getPropertyName());
      } else if (step.getIndex() >= 0) {
        path.append('[').append(step.getIndex()).append(']');
      }
    }
    return path.toString();
  }
}
