package dev.tidemark.cli;

import dev.tidemark.api.Json;
import dev.tidemark.model.status.ClusterStatus;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.CollectionSummary;
import dev.tidemark.model.status.Memory;
import dev.tidemark.model.status.NodeStatus;
import dev.tidemark.model.status.Problem;
import dev.tidemark.model.status.Target;
import dev.tidemark.model.status.Wait;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The cluster's reports, for people. */
final class StatusText {
  private StatusText() {}

  static String cluster(ClusterStatus cluster) {
    return groups(cluster)
        + (cluster.crowded() == 0
            ? ""
            : "Collections with two copies of a shard on one machine or in one zone: %d.\n"
                .formatted(cluster.crowded()))
        + releases(cluster.releases())
        + (cluster.newestFeatureLevel() > cluster.featureLevel()
            ? "Feature level %d. The upgrade to %d is not finalized: see 'tidemark upgrade status'.\n"
                .formatted(cluster.featureLevel(), cluster.newestFeatureLevel())
            : "Feature level %d.\n".formatted(cluster.featureLevel()))
        + String.format(
            Locale.ROOT, "The archive is %.1f s behind.\n", cluster.archiveLagMs() / 1e3)
        + HealthText.of(cluster.health());
  }

  private static String releases(Map<String, List<String>> byRelease) {
    return byRelease.entrySet().stream()
        .map(
            each ->
                "Release %s: %s.\n"
                    .formatted(
                        each.getKey(),
                        byRelease.size() == 1
                            ? "every process"
                            : String.join(", ", each.getValue())))
        .collect(Collectors.joining());
  }

  private static String groups(ClusterStatus cluster) {
    if (cluster.cells().isEmpty()) {
      return group(cluster.asCell(""));
    }
    return cluster.cells().stream()
        .map(cell -> "Cell " + cell.name() + ". " + group(cell))
        .collect(Collectors.joining());
  }

  private static String group(ClusterStatus.Cell cluster) {
    String members =
        cluster.coordinators().stream()
            .map(member -> member.id() + (member.up() ? "" : " (down)"))
            .collect(Collectors.joining(", "));
    return "Coordinators: %s. %s leads, in term %d. Workers: %d.\n"
        .formatted(members, cluster.leader(), cluster.term(), cluster.workers());
  }

  static String nodes(List<NodeStatus> nodes) {
    var table =
        new Table(
            "NODE",
            "STATE",
            "COPIES",
            "BUDGET",
            "CURRENT",
            "NEXT",
            "STAGED",
            "SUPERSEDED",
            "FAILED FREES",
            "SAFE TO STOP",
            "URL");
    for (NodeStatus node : nodes) {
      Memory memory = node.memory();
      table.add(
          inCell(node.id(), node.cell()),
          !node.up() ? "down" : node.draining() ? "draining" : "up",
          node.copies(),
          ByteSize.format(node.budgetBytes()),
          ByteSize.format(memory.currentBytes()),
          ByteSize.format(memory.nextBytes()),
          ByteSize.format(memory.stagedBytes()),
          ByteSize.format(memory.supersededBytes()),
          memory.failedFrees(),
          node.safeToStop() ? "yes" : "no",
          node.url());
    }
    return table.toString();
  }

  /** Those that need attention come first. */
  static String collections(List<CollectionSummary> collections) {
    if (collections.isEmpty()) {
      return "There are no collections. 'tidemark import' makes one from a file.\n";
    }
    var table =
        new Table(
            "COLLECTION",
            "STATE",
            "CURRENT",
            "NEXT",
            "THROUGH",
            "SAVED",
            "LAG",
            "FRESH P99",
            "SHARDS",
            "COPIES",
            "SEGMENTS",
            "SIZE");
    collections.stream()
        .sorted(
            Comparator.comparing(
                StatusText::worst, Comparator.nullsLast(Comparator.naturalOrder())))
        .forEach(
            c ->
                table.add(
                    inCell(c.name(), c.cell()),
                    state(c),
                    c.current().version(),
                    c.next() == null ? "-" : c.next().version(),
                    c.current().through(),
                    c.saved(),
                    time(c.lagMs()),
                    c.recentFreshness().seals() == 0
                        ? "-"
                        : time(Math.round(c.recentFreshness().p99Ms())),
                    c.shards(),
                    c.copies(),
                    c.segments(),
                    size(c.bytes(), c.quotaBytes())));
    return table.toString();
  }

  private static Problem.@Nullable Kind worst(CollectionSummary collection) {
    return collection.problems().isEmpty() ? null : collection.problems().getFirst().kind();
  }

  private static String state(CollectionSummary collection) {
    Problem.Kind worst = worst(collection);
    if (worst != null && worst.refusesWrites()) {
      return "refusing writes: " + worst.code();
    } else if (collection.blocked() != null) {
      return "blocked: " + collection.blocked().cause().code();
    }
    return word(collection.state()) + (worst == null ? "" : ", " + word(worst));
  }

  private static String size(long bytes, @Nullable Long quota) {
    return ByteSize.format(bytes) + (quota == null ? "" : " of " + ByteSize.format(quota));
  }

  static String headline(CollectionStatus status) {
    Target next = status.next();
    return "%s is %s. Current is version %d, through change %d%s. The newest saved change is %d."
        .formatted(
            inCell(status.name(), status.cell()),
            HealthText.refusesWrites(status.problems()) ? "refusing writes" : word(status.state()),
            status.current().version(),
            status.current().through(),
            next == null
                ? ""
                : "; next is version %d, through change %d"
                    .formatted(next.version(), next.through()),
            status.saved());
  }

  static String collection(CollectionStatus status) {
    var copies = new Table("NODE", "SHARDS", "STATE", "READABLE", "LEADS");
    status
        .placement()
        .forEach(
            copy ->
                copies.add(
                    copy.node(),
                    copy.shards(),
                    word(copy.state()),
                    copy.readable(),
                    copy.leads().isEmpty() ? "-" : copy.leads()));
    return """
        %s
        Fields:   %s
        Indexes:  %s, %d outdated
        Data:     %s%s, %s, %s, %s a copy
        Tail:     %s
        Retained: versions %s%s%s

        %s"""
            .formatted(
                headline(status),
                DefinitionOptions.format(status.fields()),
                Json.MAPPER.writeValueAsString(status.indexes()),
                status.outdatedIndexes(),
                status.rows() == null ? "" : counted(status.rows(), "row", "rows") + ", ",
                counted(status.shards(), "shard", "shards"),
                counted(status.copies(), "copy", "copies"),
                counted(status.segments(), "segment", "segments"),
                size(status.bytes(), status.quotaBytes()),
                counted(status.tailRows(), "row", "rows"),
                status.retained(),
                status.sources().isEmpty()
                    ? ""
                    : "\nSources:  " + Json.MAPPER.writeValueAsString(status.sources()),
                status.ignoredLines() == 0 ? "" : "\nIgnored:  " + status.ignoredLines() + " lines",
                copies)
        + HealthText.of(status.problems());
  }

  static String of(Wait wait) {
    var facts = new StringJoiner(", ");
    facts.add(wait.cause().code());
    Optional.ofNullable(wait.shard()).ifPresent(shard -> facts.add("shard " + shard));
    Optional.ofNullable(wait.node()).ifPresent(node -> facts.add("node " + node));
    Optional.ofNullable(wait.object()).ifPresent(object -> facts.add("object " + object));
    if (wait.bytes() > 0) {
      facts.add(
          ByteSize.format(wait.bytes()) + (wait.cause() == Wait.Cause.MEMORY ? " short" : ""));
    }
    facts.add("for " + time(wait.waitingMs()));
    return "%s\n  (%s)\n  What would help: %s".formatted(wait.message(), facts, wait.remedy());
  }

  static String inCell(String name, @Nullable String cell) {
    return cell == null ? name : name + " (" + cell + ")";
  }

  private static String counted(long count, String one, String many) {
    return count + " " + (count == 1 ? one : many);
  }

  private static String time(long ms) {
    return ms < 10_000 ? ms + " ms" : ms < 600_000 ? ms / 1000 + " s" : ms / 60_000 + " min";
  }

  private static String word(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
