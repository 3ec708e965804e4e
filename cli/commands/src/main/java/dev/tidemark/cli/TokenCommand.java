package dev.tidemark.cli;

import dev.tidemark.node.http.AccessLevel;
import dev.tidemark.node.http.Grant;
import dev.tidemark.node.http.TokenFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "token", description = "Issue, list and revoke the tokens that query nodes take.")
final class TokenCommand {
  record Issued(String name, String token) {}

  @Command(description = "Add a token and print it, once. The file keeps only its hash.")
  void issue(
      @Parameters(paramLabel = "FILE") Path file,
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "ROLE",
              description = "monitor, search, write or admin.")
          AccessLevel role,
      @Option(
              names = "--collections",
              split = ",",
              defaultValue = "*",
              paramLabel = "NAME",
              description = "Names, or prefixes such as 'shop-*'. Default: all.")
          List<String> collections,
      @Option(
              names = "--rate",
              paramLabel = "N",
              description = "Requests a second on each node. Default: no limit.")
          int rate,
      @Mixin Output output)
      throws IOException {
    String token = TokenFile.issue(file, new Grant(name, role, collections, rate));
    output.result(new Issued(name, token), () -> token);
  }

  @Command(description = "List the tokens.")
  void list(@Parameters(paramLabel = "FILE") Path file, @Mixin Output output) throws IOException {
    List<Grant> grants =
        TokenFile.read(file).tokens().stream().map(TokenFile.Entry::grant).toList();
    var table = new Table("NAME", "ROLE", "COLLECTIONS", "RATE");
    for (Grant grant : grants) {
      table.add(
          grant.name(),
          grant.role().name().toLowerCase(Locale.ROOT),
          String.join(",", grant.collections()),
          grant.requestsPerSecond() == 0 ? "-" : grant.requestsPerSecond());
    }
    output.result(grants, table::toString);
  }

  @Command(description = "Remove a token. A node notices within seconds of getting the file.")
  void revoke(
      @Parameters(paramLabel = "FILE") Path file, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    TokenFile.revoke(file, name);
  }
}
