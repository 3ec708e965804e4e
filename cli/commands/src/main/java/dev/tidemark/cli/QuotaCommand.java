package dev.tidemark.cli;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.status.CollectionStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Parameters;

@Command(name = "quota", description = "Bound the size of one copy of a collection.")
final class QuotaCommand extends ClientCommand {

  record Bound(@Nullable Long bytes) {}

  static final class SizeOrNone implements ITypeConverter<Bound> {
    @Override
    public Bound convert(String text) {
      return new Bound(text.equals("none") ? null : new ByteSize().convert(text));
    }
  }

  @Parameters(index = "0", paramLabel = "COLLECTION")
  String collection;

  @Parameters(
      index = "1",
      paramLabel = "SIZE",
      converter = SizeOrNone.class,
      description = "Such as 512m, or none to remove the bound.")
  Bound bound;

  @Override
  void run(TidemarkClient client) {
    CollectionStatus status = client.admin().setQuota(collection, bound.bytes());
    output.result(
        status,
        () ->
            "A copy of %s takes %s, and it has %s."
                .formatted(
                    collection,
                    ByteSize.format(status.bytes()),
                    status.quotaBytes() == null
                        ? "no quota"
                        : "a quota of " + ByteSize.format(status.quotaBytes())));
  }
}
