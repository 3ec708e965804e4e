package dev.tidemark.core.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * Which service a list of cells is of, and which first cells that service has had.
 *
 * @param replaced the groups that were the first cell until a restore. No cell that has one on
 *     record vouches for it again.
 * @param beside holds its place in what 0.6.0 stored, and decides nothing
 * @param newcomers likewise
 * @param service the service's identity, or 0 in a list that 0.6.0 gave out
 */
public record Lineage(
    List<Long> replaced, List<Long> beside, List<String> newcomers, long service) {
  public static final Lineage NONE = new Lineage(List.of(), List.of(), List.of(), 0);

  public Lineage replacing(List<Long> groups) {
    return new Lineage(
        Stream.concat(replaced.stream(), groups.stream()).distinct().toList(),
        beside,
        newcomers,
        service);
  }

  public Lineage of(long identity) {
    return new Lineage(replaced, List.of(), List.of(), identity);
  }
}
