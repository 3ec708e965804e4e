package dev.tidemark.bench.workload;

import dev.tidemark.local.Role;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Every setting of a run. {@link Workloads} has the named ones.
 *
 * @param warmupSeconds load that is offered and checked, but not timed
 * @param seconds how long it is timed, unless a drill ends sooner
 * @param prices makes it a workload of small patches, or null for whole rows in batches of all
 *     sizes
 * @param drill the name and settings of what to do to the cluster meanwhile, if anything
 */
public record Workload(
    String name,
    int warmupSeconds,
    int seconds,
    Cluster cluster,
    Data data,
    Searches searches,
    Seals seals,
    Rebuilds rebuilds,
    @Nullable Prices prices,
    @Nullable JsonNode drill) {

  public Workload {
    require(warmupSeconds >= 0 && seconds > 0, "seconds must be positive");
    drill = drill == null || drill.isNull() ? null : drill;
    if (prices != null) {
      require(
          prices.patchShare() + seals.deleteShare() <= 1,
          "prices.patch_share and seals.delete_share add up to more than 1");
      require(
          prices.laterRates().isEmpty()
              || (seals.rate() > 0 && seconds > prices.laterRates().size()),
          "each rate of writes must be above 0, and last a second at least");
    }
  }

  /** The rates of writes, which divide the timed seconds evenly. */
  public List<Double> writeRates() {
    return Stream.concat(
            Stream.of(seals.rate()), prices == null ? Stream.of() : prices.laterRates().stream())
        .toList();
  }

  /** How long each of those rates lasts. The last one also has the seconds that are left over. */
  public int stepSeconds() {
    return seconds / (prices == null ? 1 : 1 + prices.laterRates().size());
  }

  /**
   * The cluster to start, when none is given.
   *
   * @param cells how many cells share the nodes and workers evenly
   * @param fill the share of the nodes' budgets that the loaded rows take
   * @param topUp rows that nobody reads are then added until the nodes count this share as used
   * @param budgetBytes each node's budget, or 0 to derive it from {@code fill}
   * @param store the faults and delays to put in front of the store, or empty for none
   * @param storeLocation as {@code --store} takes it, or empty for a folder of the cluster's
   * @param launcher the {@code tidemark} of the release to measure, or empty for this one
   * @param arguments further arguments for each role's processes
   * @param zones how many zones share the nodes evenly, or 0 for none
   */
  public record Cluster(
      int cells,
      int nodes,
      int workers,
      double fill,
      double topUp,
      long budgetBytes,
      String store,
      String storeLocation,
      String launcher,
      Map<Role, List<String>> arguments,
      Map<Role, List<String>> jvmFlags,
      int zones) {
    public Cluster {
      require(nodes > 0 && workers > 0, "a cluster needs a node and a worker");
      require(cells > 0 && nodes % cells == 0, "cluster.nodes must be a multiple of cluster.cells");
      require(fill > 0 && fill <= 1, "cluster.fill must be above 0 and at most 1");
      require(topUp >= 0 && topUp <= 0.9, "cluster.top_up must be 0 to 0.9");
    }
  }

  /**
   * The collections. Each draws its shards and its rows a shard evenly from the two ranges.
   *
   * @param vectorsEvery one collection in this many has vectors, or none for 0
   * @param paddingBytes the length of a further keyword in each row, to make segments larger
   * @param descriptionWords the most words of a further text, which no search asks for
   * @param largeEvery one collection in this many has ten times the rows, or none for 0
   * @param importBatch loads rows in id order, this many to a batch. With 0, shard by shard.
   * @param rowsTimes multiplies the rows that each collection has drawn, or is null for 1
   */
  public record Data(
      int collections,
      int minShards,
      int maxShards,
      int minRowsPerShard,
      int maxRowsPerShard,
      int copies,
      int vectorsEvery,
      int dimensions,
      int paddingBytes,
      int descriptionWords,
      int largeEvery,
      int importBatch,
      @Nullable Double rowsTimes) {
    public Data {
      require(rowsTimes == null || rowsTimes > 0, "data.rows_times must be above 0");
      require(collections > 0, "data.collections must be positive");
      require(0 < minShards && minShards <= maxShards, "data.min_shards must be 1 to max_shards");
      require(
          0 < minRowsPerShard && minRowsPerShard <= maxRowsPerShard,
          "data.min_rows_per_shard must be 1 to max_rows_per_shard");
    }
  }

  /**
   * The searches.
   *
   * @param rate arrivals a second. A paged search is one arrival and several searches.
   * @param collectionSkew the Zipf exponent over collections
   * @param querySkew the Zipf exponent over each collection's {@code queries} of a kind
   * @param hotSpotSeconds how often hot collections trade places with others, or 0 for never
   * @param mix each kind's weight. A collection without vectors leaves out that kind.
   * @param pinEvery one collection in this many pages with pinned cursors, or none for 0
   * @param pagePauseMs how long a reader takes over a page, on average
   * @param unversionedShare the share that is sent without {@code min_version}
   * @param scannedShare the share that is checked against a scan of the whole collection
   */
  public record Searches(
      double rate,
      double collectionSkew,
      double querySkew,
      int queries,
      int hotSpotSeconds,
      Map<Kind, Double> mix,
      int pages,
      int pinEvery,
      int pagePauseMs,
      double unversionedShare,
      double scannedShare) {
    public Searches {
      require(rate >= 0 && queries > 0 && pages > 0, "searches need queries, pages and a rate");
      require(
          mix.entrySet().stream().anyMatch(e -> e.getKey() != Kind.VECTOR && e.getValue() > 0),
          "searches.mix needs a kind other than vector");
      mix = Collections.unmodifiableMap(new TreeMap<>(mix));
    }
  }

  /**
   * The writes. A batch that is neither wide nor bulk has up to {@code fewRows} rows of one shard.
   *
   * @param inTurn true to write to each collection in turn at a fixed pace, false for random
   *     arrivals that are as skewed as the searches
   * @param wideShare the share of batches that have {@code wideRows} rows across all shards
   * @param bulkShare the share that have {@code bulkRows} rows, from as few shards as hold them
   * @param deleteShare the share of rows that are deletes, outside bulk batches
   */
  public record Seals(
      double rate,
      boolean inTurn,
      int fewRows,
      double wideShare,
      int wideRows,
      double bulkShare,
      int bulkRows,
      double deleteShare) {
    public Seals {
      require(rate >= 0 && fewRows > 0 && wideRows > 0 && bulkRows > 0, "seals need rows");
      require(wideShare + bulkShare <= 1, "seals.wide_share and bulk_share add up to more than 1");
    }
  }

  /**
   * Index rebuilds in the background.
   *
   * @param atOnce how many collections are changing their analyzer at any time
   */
  public record Rebuilds(int atOnce) {}

  /**
   * What only {@code prices} has. It keeps to its own mix of searches and lengths of writes.
   *
   * @param patchShare the share of rows that are patches. What is no delete either is a whole row.
   * @param probeRate how many writes a second are timed until every entry answers with them
   * @param rebuildMinutes each collection has an index rebuilt once in this time, or never for 0
   * @param laterRates further rates of writes, which follow {@code seals.rate} in equal steps
   * @param threads that offer each generator's load
   */
  public record Prices(
      double patchShare,
      double probeRate,
      double rebuildMinutes,
      List<Double> laterRates,
      int threads) {
    public Prices {
      require(patchShare >= 0 && rebuildMinutes >= 0, "no setting of prices may be negative");
      require(probeRate > 0 && threads > 0, "prices.probe_rate and threads must be positive");
      require(laterRates.stream().allMatch(rate -> rate > 0), "prices.later_rates must be above 0");
    }
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new TidemarkException(ErrorCode.BAD_REQUEST, message);
    }
  }
}
