package dev.tidemark.node.http;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Json;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Sha256;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;

/**
 * The tokens that a node takes. The file holds only their hashes. A token is 256 random bits, so a
 * plain SHA-256 cannot be reversed by guessing.
 */
public record TokenFile(int format, List<Entry> tokens) {
  private static final int FORMAT = 1;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** One token. */
  public record Entry(String sha256, Grant grant) {
    public Entry {
      if (sha256 == null || !sha256.matches("[0-9a-f]{64}") || grant == null) {
        throw Checks.bad("a token needs a sha256 of 64 hex digits, and a grant");
      }
    }
  }

  public TokenFile {
    if (format != FORMAT) {
      throw Checks.bad("this release reads tokens of format " + FORMAT + ", not " + format);
    }
    tokens = List.copyOf(tokens);
  }

  public static TokenFile read(Path file) throws IOException {
    try {
      return Json.read(Files.readAllBytes(file), TokenFile.class);
    } catch (TidemarkException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  /** Adds a token, making the file if need be, and returns it. It cannot be had again. */
  public static String issue(Path file, Grant grant) throws IOException {
    byte[] secret = new byte[32];
    RANDOM.nextBytes(secret);
    String token = "tm_" + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
    edit(
        file,
        entries -> {
          if (entries.stream().anyMatch(entry -> entry.grant().name().equals(grant.name()))) {
            throw new TidemarkException(
                ErrorCode.CONFLICT, "there is already a token named " + Checks.quote(grant.name()));
          }
          entries.add(new Entry(hash(token), grant));
        });
    return token;
  }

  public static void revoke(Path file, String name) throws IOException {
    edit(
        file.toRealPath(),
        entries -> {
          if (!entries.removeIf(entry -> entry.grant().name().equals(name))) {
            throw new TidemarkException(
                ErrorCode.NOT_FOUND, "there is no token named " + Checks.quote(name));
          }
        });
  }

  /**
   * Replaces the file whole, since running nodes read it. Edits take turns, or one would write back
   * a token that another has just revoked (TokenFileTest). A file lock is held by a whole process,
   * so its threads take turns first.
   */
  private static synchronized void edit(Path file, Consumer<List<Entry>> change)
      throws IOException {
    try (var _ = DurableFiles.lock(file)) {
      var entries = new ArrayList<>(Files.exists(file) ? read(file).tokens() : List.of());
      change.accept(entries);
      String json =
          Json.MAPPER
              .writerWithDefaultPrettyPrinter()
              .writeValueAsString(new TokenFile(FORMAT, entries));
      DurableFiles.replace(file, out -> out.write((json + "\n").getBytes(StandardCharsets.UTF_8)));
    }
  }

  static String hash(String token) {
    return HexFormat.of().formatHex(Sha256.of(token.getBytes(StandardCharsets.UTF_8)));
  }
}
