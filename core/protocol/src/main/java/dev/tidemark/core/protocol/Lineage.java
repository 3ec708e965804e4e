package dev.tidemark.core.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * What keeps a first cell that has been restored elsewhere from being opened again. It waits for
 * another cell's word after it has been down, so a restore tells every cell whose word it would
 * take.
 *
 * @param replaced the groups that were the first cell until a restore. No cell that has one on
 *     record vouches for it again.
 * @param beside the first cells that this list's is a copy of, which admit no cell that has it
 * @param newcomers the cells that some other has yet to hear of. A restore might not find them, so
 *     their word alone does not open the first cell.
 * @param copy tells a service that began as a copy beside its running source from that source,
 *     whose cells have the same origins. So it does one that has restored a cell of another. It is
 *     0 in any other service, and below feature level 2.
 */
public record Lineage(List<Long> replaced, List<Long> beside, List<String> newcomers, long copy) {
  public static final Lineage NONE = new Lineage(List.of(), List.of(), List.of(), 0);

  public Lineage replacing(List<Long> groups) {
    return new Lineage(
        Stream.concat(replaced.stream(), groups.stream()).distinct().toList(),
        beside,
        newcomers,
        copy);
  }
}
