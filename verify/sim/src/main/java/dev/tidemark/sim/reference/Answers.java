package dev.tidemark.sim.reference;

import dev.tidemark.sim.reference.Reply.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Compares the answers to reads with the model's tables, and with each other. */
final class Answers {
  private final List<Event> history;
  private final BiFunction<String, Table.Row, Map<String, String>> shown;

  Answers(List<Event> history, BiFunction<String, Table.Row, Map<String, String>> shown) {
    this.history = history;
    this.shown = shown;
  }

  /** The first two reads that give one version two answers, or whose versions go backwards. */
  Optional<Failure> contradiction() {
    for (Event later : history) {
      for (Event other : history) {
        if (later.reply() instanceof Answer b
            && other.reply() instanceof Answer a
            && other.ended() < later.ended()
            && other.request().draft().equals(later.request().draft())) {
          if (a.version() == b.version() && !contentOf(a).equals(contentOf(b))) {
            return Failure.of(
                later,
                "#%d got %s from the same version, and this %s"
                    .formatted(other.request().number(), contentOf(a), contentOf(b)));
          } else if (other.ended() < later.sent()
              && later.request().isLive()
              && b.version() < a.version()) {
            return Failure.of(later, "#" + other.request().number() + " saw a newer version");
          }
        }
      }
    }
    return Optional.empty();
  }

  private static List<Object> contentOf(Answer answer) {
    return List.of(answer.through(), answer.rows(), Objects.toString(answer.matches(), ""));
  }

  /** Whether a publish of a call's draft may have been tried before the call ended. */
  boolean mayFollowAPublish(Event call) {
    return history.stream()
        .anyMatch(
            other ->
                other.action() instanceof Action.Publish
                    && other.request().draft().equals(call.request().draft())
                    && other.sent() < call.ended());
  }

  /** How an answer differs from the closest of the tables that it may show. */
  List<String> differences(Event read, Answer answer, Saved saved) {
    return saved.views(read.request(), mayFollowAPublish(read)).stream()
        .map(table -> differences(read, answer, saved, table))
        .reduce((a, b) -> a.size() <= b.size() ? a : b)
        .orElseThrow();
  }

  private List<String> differences(Event read, Answer answer, Saved saved, Table table) {
    var found = new ArrayList<String>();
    // A pipeline's compaction or swap is served only once the collection has settled.
    boolean idsOnly = table.isOpaque() && !answer.settled();
    var ids = new TreeSet<>(table.rows().keySet());
    ids.addAll(answer.rows().keySet());
    for (String id : ids) {
      Table.Row row = table.rows().get(id);
      Map<String, String> got = answer.rows().get(id);
      if (row == null || got == null || !(idsOnly || shown.apply(id, row).equals(got))) {
        String wanted = row == null ? null : row.values() + " from " + row.writes();
        found.add("row %s is %s, not %s".formatted(id, got, wanted));
      }
    }
    Reply.Status status = answer.status();
    if (status != null) {
      compare("shards", status.shards(), table.shards(), found);
      compare("fields", status.fields(), table.fields(), found);
      compare("analyzers", status.analyzers(), table.analyzers(), found);
      compare("sources", status.sources(), table.sources(), found);
      if (read.request().isLive()) {
        compare("copies", status.copies(), saved.copies(), found);
      }
    }
    Reply.Matches matches = answer.matches();
    if (matches != null && found.isEmpty()) {
      if (answer.settled()) {
        compare("text matches", matches.ids(false), textMatches(table), found);
      }
      if (read.request().isLive() && (answer.settled() || synonymsStood(read))) {
        compare("query matches", matches.ids(true), queryMatches(table, saved.synonyms()), found);
      }
    }
    return found;
  }

  private static void compare(String what, Object got, Object wanted, List<String> found) {
    if (!got.equals(wanted)) {
      found.add("%s are %s, not %s".formatted(what, got, wanted));
    }
  }

  /** Whether the synonyms were seen in service, and no call can have changed them since. */
  private boolean synonymsStood(Event read) {
    int since = -1;
    for (Event event : history) {
      if (event.ended() < read.sent()
          && event.request().isLive()
          && event.reply() instanceof Answer answer
          && answer.settled()) {
        since = Math.max(since, event.sent());
      }
    }
    for (Event event : history) {
      boolean changes =
          event.action() instanceof Action.SetSynonyms
              || event.action() instanceof Action.Create
              || event.action() instanceof Action.Restore;
      if (changes && event.ended() > since && event.sent() < read.ended()) {
        return false;
      }
    }
    return true;
  }

  private static Set<String> textMatches(Table table) {
    return idsOf(
        table,
        row ->
            table.analyzers().entrySet().stream()
                .anyMatch(
                    field ->
                        wordsOf(row, field.getKey()).stream()
                            .anyMatch(
                                field.getValue().equals(Schema.CASE_KEEPING_ANALYZER)
                                    ? Schema.TEXT::equals
                                    : Schema.TEXT::equalsIgnoreCase)));
  }

  private static Set<String> queryMatches(Table table, List<List<String>> synonyms) {
    var words = new TreeSet<>(Set.of(Schema.QUERY));
    synonyms.stream().filter(group -> group.contains(Schema.QUERY)).forEach(words::addAll);
    return idsOf(table, row -> wordsOf(row, Schema.TITLE).stream().anyMatch(words::contains));
  }

  private static List<String> wordsOf(Table.Row row, String field) {
    return List.of(row.values().getOrDefault(field, "").split(" "));
  }

  private static Set<String> idsOf(Table table, Predicate<Table.Row> matches) {
    return table.rows().entrySet().stream()
        .filter(row -> matches.test(row.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
