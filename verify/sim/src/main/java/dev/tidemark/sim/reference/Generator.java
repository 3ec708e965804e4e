package dev.tidemark.sim.reference;

import static dev.tidemark.sim.reference.Request.LIVE;

import dev.tidemark.sim.reference.Action.Read;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Draws a trial's calls. Like a user, it goes by the replies that it has had, so most calls make
 * sense and some find that another has got there first.
 */
final class Generator {
  private static final List<String> IDS = List.of("a", "b", "c", "d", "e", "f");
  private static final List<String> DRAFTS = List.of("x", "y");
  private static final List<String> CHECKPOINTS = List.of("p", "q");
  private static final List<String> ANALYZERS = List.of("standard", Schema.CASE_KEEPING_ANALYZER);

  final Set<Feature> features = EnumSet.noneOf(Feature.class);
  private final SplittableRandom random;
  final int shards;

  private boolean exists;
  private final Set<String> drafts = new TreeSet<>();
  private final Set<String> checkpoints = new TreeSet<>();
  private final Set<String> addedFields = new TreeSet<>();
  private final Map<String, Long> positions = new HashMap<>();
  private final Map<String, Long> lastRead = new HashMap<>();
  private final List<Request> keyed = new ArrayList<>();

  /** Of an opaque collection and its drafts: the ids that each file was last seen to hold. */
  private final Map<String, Map<String, List<String>>> files = new HashMap<>();

  /** The fields that the collection and each draft were last known to lack. */
  private final Map<String, Set<String>> dropped = new HashMap<>();

  private int number;
  private int night;

  /** Whether drafts are left open for a night that is to come. */
  boolean beforeNight;

  Generator(long seed, Set<Feature> possible) {
    random = new SplittableRandom(seed);
    double share = random.nextDouble(0.2, 0.9);
    for (Feature feature : Feature.values()) {
      double odds = feature == Feature.OPAQUE ? 0.2 : feature == Feature.DRAFTS ? 0.8 : share;
      if (chance(odds) && possible.contains(feature)) {
        features.add(feature);
      }
    }
    if (has(Feature.OPAQUE)) {
      features.removeAll(EnumSet.range(Feature.PATCHES, Feature.CONDITIONS));
      features.removeAll(EnumSet.range(Feature.FIELDS, Feature.UPKEEP));
      features.removeAll(Set.of(Feature.PIPELINE, Feature.ROW_SHARES));
    }
    if (has(Feature.NIGHTS) && !has(Feature.OPAQUE) && possible.contains(Feature.REVISIONS)) {
      features.add(Feature.REVISIONS);
    }
    shards = random.nextInt(1, 4);
  }

  Request request(String draft, Action action) {
    number++;
    return new Request(number, draft, action, number, false);
  }

  /** Days have passed, and taken the keys and the automatic checkpoints along. */
  void nightPassed() {
    night++;
    keyed.clear();
    checkpoints.retainAll(CHECKPOINTS);
  }

  /** Rows from a feed whose revisions have started again, or nothing. */
  List<Action> lateWrites() {
    if (!has(Feature.NIGHTS) || !has(Feature.REVISIONS) || chance(0.4)) {
      return List.of();
    }
    int write = ++number;
    Map<String, String> values = Map.of(Schema.BY, String.valueOf(write));
    List<Line> lines =
        IDS.stream()
            .filter(_ -> chance(0.7))
            .map(id -> new Line(write, Line.Kind.PUT, id, values, 1, null, night, false))
            .toList();
    return lines.isEmpty() ? List.of() : List.of(new Action.Write(lines, Action.Path.LOG, null));
  }

  /** The next call of one of the trial's users. */
  Request next(int user) {
    if (!exists) {
      return request(LIVE, new Action.Create(shards, has(Feature.OPAQUE)));
    }
    var menu = new ArrayList<Supplier<Request>>();
    offer(menu, 12, true, () -> write(user));
    offer(menu, 4, true, () -> request(target(), Read.READ_SAVED));
    offer(menu, 2, true, () -> request(LIVE, Read.READ_SERVED));
    offer(menu, 2, has(Feature.CONDITIONS), () -> deleteWhere(user));
    offer(menu, 6, has(Feature.OPAQUE), this::rewriteFiles);
    offer(menu, 1, has(Feature.FIELDS), this::addField);
    offer(menu, 1, has(Feature.INDEXES), this::setAnalyzer);
    offer(menu, 1, has(Feature.SYNONYMS), this::setSynonyms);
    offer(menu, 1, has(Feature.UPKEEP), () -> request(LIVE, Action.Rewrite.COMPACT));
    offer(menu, 1, has(Feature.UPKEEP), () -> request(LIVE, new Action.SetCopies(between(1, 3))));
    offer(menu, 1, has(Feature.PIPELINE), () -> request(target(), Action.Rewrite.PIPELINE_COMPACT));
    offer(menu, 1, has(Feature.PIPELINE), () -> request(target(), Action.Rewrite.PIPELINE_SWAP));
    offer(menu, drafts.isEmpty() ? 5 : 1, has(Feature.DRAFTS), this::createDraft);
    boolean mayEnd = !drafts.isEmpty() && !(beforeNight && has(Feature.NIGHTS));
    offer(menu, 3, mayEnd, this::publish);
    offer(menu, 1, mayEnd, () -> request(pick(drafts), new Action.Drop()));
    offer(menu, 2, has(Feature.CHECKPOINTS), this::checkpoint);
    offer(menu, 1, has(Feature.CHECKPOINTS) && !checkpoints.isEmpty(), this::rollback);
    offer(menu, 1, has(Feature.DROPS) && chance(0.5), () -> request(LIVE, new Action.Drop()));
    offer(menu, 2, has(Feature.KEYS) && !keyed.isEmpty(), this::reuseKey);
    Request call = pick(menu).get();
    boolean impatient = has(Feature.FENCES) && !(call.action() instanceof Read) && chance(0.1);
    return new Request(call.number(), call.draft(), call.action(), call.key(), impatient);
  }

  private static void offer(
      List<Supplier<Request>> menu, int weight, boolean possible, Supplier<Request> call) {
    menu.addAll(Collections.nCopies(possible ? weight : 0, call));
  }

  /** The drafts and named checkpoints that may exist, whatever the replies have said. */
  List<String> draftNames() {
    return has(Feature.DRAFTS) ? DRAFTS : List.of();
  }

  List<String> checkpointNames() {
    return has(Feature.CHECKPOINTS) ? CHECKPOINTS : List.of();
  }

  void learn(Event event) {
    Request request = event.request();
    Reply.Code code = event.reply().code();
    if (code == Reply.Code.NOT_FOUND && !request.isLive()) {
      drafts.remove(request.draft());
    } else if (code == Reply.Code.NOT_FOUND) {
      exists &= !(request.action() instanceof Action.Edit || request.action() instanceof Read);
    } else if (code == Reply.Code.FENCED) {
      return;
    } else if (request.action() instanceof Action.Create) {
      exists = true;
    } else if (request.action() instanceof Action.CreateDraft made) {
      drafts.add(request.draft());
      if (code == Reply.Code.DONE) {
        dropped.put(request.draft(), dropped.getOrDefault(LIVE, Set.of()));
        if (made.fields() != null) {
          noteFields(request.draft(), made.fields());
        }
      }
    } else if (code == Reply.Code.DONE) {
      learnDone(event, request);
    }
  }

  private void learnDone(Event event, Request request) {
    if (Reference.keepsKey(request)) {
      keyed.add(request);
    }
    switch (request.action()) {
      case Action.Drop _ -> {
        exists &= !request.isLive();
        drafts.removeIf(draft -> request.isLive() || draft.equals(request.draft()));
      }
      case Action.Publish _, Action.Rollback _ -> {
        dropped.put(LIVE, dropped.getOrDefault(request.draft(), Set.of()));
        drafts.remove(request.draft());
        checkpoints.add("before-" + event.change());
      }
      case Action.Checkpoint(String name) -> checkpoints.add(name);
      case Action.AddField added -> addedFields.add(added.name());
      default -> {}
    }
    if (event.reply() instanceof Reply.Answer answer) {
      var held = new TreeMap<String, List<String>>();
      answer
          .rows()
          .forEach(
              (id, row) ->
                  held.computeIfAbsent(row.getOrDefault(Schema.FILE, ""), _ -> new ArrayList<>())
                      .add(id));
      files.put(request.draft(), held);
      if (answer.status() != null) {
        noteFields(request.draft(), answer.status().fields());
      }
      lastRead.put(request.draft(), answer.through());
    }
  }

  private void noteFields(String target, Map<String, String> fields) {
    var lacking = new TreeSet<>(Schema.FIRST.keySet());
    lacking.removeAll(fields.keySet());
    dropped.put(target, lacking);
  }

  private boolean mayName(String field, String target) {
    return !dropped.getOrDefault(target, Set.of()).contains(field) || chance(0.03);
  }

  private String target() {
    return drafts.isEmpty() || chance(0.6) ? LIVE : pick(drafts);
  }

  private Request write(int user) {
    String target = target();
    Action.Path path =
        has(Feature.OPAQUE) || (has(Feature.PIPELINE) && chance(0.2))
            ? Action.Path.PIPELINE
            : chance(0.2) ? Action.Path.STORE : Action.Path.LOG;
    return request(target, new Action.Write(lines(target), path, position(user)));
  }

  private List<Line> lines(String target) {
    int write = number + 1;
    if (has(Feature.OPAQUE)) {
      Map<String, String> values = Map.of(Schema.FILE, "f" + write);
      return List.of(new Line(write, Line.Kind.PUT, "r" + write, values, 0, null));
    }
    var ids = new TreeSet<String>();
    for (int count = between(1, 3); count > 0; count--) {
      ids.add(pick(IDS));
    }
    return ids.stream().map(id -> line(write, id, target)).toList();
  }

  /** The simulator has neither feature, and its rows have no values. */
  private boolean hasValues() {
    return has(Feature.CONDITIONS) || has(Feature.ADDED_VALUES);
  }

  private Line line(int write, String id, String target) {
    Line.Kind kind =
        chance(has(Feature.NIGHTS) ? 0.3 : 0.15)
            ? Line.Kind.DELETE
            : has(Feature.PATCHES) && chance(0.4) ? Line.Kind.PATCH : Line.Kind.PUT;
    var values = new TreeMap<String, String>();
    if (kind != Line.Kind.DELETE) {
      values.put(Schema.BY, String.valueOf(write));
      var fields = new TreeSet<>(has(Feature.ADDED_VALUES) ? addedFields : Set.<String>of());
      fields.add(Schema.TITLE);
      if (hasValues()) {
        fields.addAll(List.of(Schema.STOCK, Schema.DAY));
      }
      fields.removeIf(field -> !mayName(field, target));
      for (String field : fields) {
        if (chance(kind == Line.Kind.PUT && !addedFields.contains(field) ? 0.9 : 0.3)) {
          values.put(field, kind == Line.Kind.PATCH && chance(0.2) ? Line.REMOVE : value(field));
        }
      }
    }
    boolean revised = has(Feature.REVISIONS) && chance(has(Feature.NIGHTS) ? 0.6 : 0.3);
    long revision = revised ? (night > 0 && chance(0.4) ? 0 : write / 4) + between(1, 8) : 0;
    Line.Condition condition = condition();
    boolean conditional =
        has(Feature.CONDITIONS) && chance(0.25) && mayName(condition.field(), target);
    if (kind == Line.Kind.PATCH && hasValues() && chance(0.3)) {
      kind = Line.Kind.UPSERT;
    }
    return new Line(
        write, kind, id, values, revision, conditional ? condition : null, night, false);
  }

  private String value(String field) {
    String wood = pick(List.of(Schema.TEXT, "Oak", "Oak", "birch"));
    return switch (field) {
      case Schema.STOCK -> String.valueOf(between(0, 3));
      case Schema.TITLE -> wood + " " + pick(Schema.THINGS);
      case Schema.NOTE -> wood;
      case Schema.DAY -> pick(Schema.DAYS);
      default -> pick(List.of("red", "blue"));
    };
  }

  private Line.Condition condition() {
    return chance(0.5)
        ? new Line.Condition(Schema.STOCK, pick(List.of("1", "1.5", "2", "3")))
        : new Line.Condition(Schema.DAY, Schema.DAYS.getFirst());
  }

  private Request deleteWhere(int user) {
    return request(target(), new Action.DeleteWhere(condition(), position(user), night));
  }

  /** Each user has a source of its own, since a source has one write in flight. */
  private Action.@Nullable Position position(int user) {
    if (!has(Feature.POSITIONS) || chance(0.6)) {
      return null;
    }
    String source = "s" + user;
    long last = positions.getOrDefault(source, 0L);
    long at = last > 0 && chance(0.25) ? last : last + 1;
    positions.put(source, at);
    return new Action.Position(source, at, chance(0.3) ? Long.valueOf(at - 1) : null);
  }

  private Request rewriteFiles() {
    String target = target();
    Map<String, List<String>> held = files.getOrDefault(target, Map.of());
    if (held.isEmpty()) {
      return request(target, Read.READ_SAVED);
    } else if (chance(0.5)) {
      return request(target, new Action.Swap(pick(held.keySet()), "i" + (number + 1)));
    }
    var inputs = new TreeSet<>(List.of(pick(held.keySet()), pick(held.keySet())));
    List<String> ids =
        inputs.stream().flatMap(file -> held.getOrDefault(file, List.of()).stream()).toList();
    return request(target, new Action.Merge(List.copyOf(inputs), "f" + (number + 1), ids));
  }

  private Request addField() {
    return request(
        LIVE,
        chance(0.5)
            ? new Action.AddField(Schema.COLOUR, "keyword")
            : new Action.AddField(Schema.NOTE, "text"));
  }

  private Request setAnalyzer() {
    String field = addedFields.contains(Schema.NOTE) && chance(0.5) ? Schema.NOTE : Schema.TITLE;
    return request(LIVE, new Action.SetAnalyzer(field, pick(ANALYZERS)));
  }

  private Request setSynonyms() {
    return request(LIVE, synonyms());
  }

  /** The same words in two pairs, grouped in any way. */
  private Action.SetSynonyms synonyms() {
    var rest = new ArrayList<>(Schema.THINGS.subList(1, Schema.THINGS.size()));
    String partner = rest.remove(between(0, rest.size() - 1));
    return new Action.SetSynonyms(List.of(List.of(Schema.QUERY, partner), List.copyOf(rest)));
  }

  private Request createDraft() {
    boolean copy = chance(0.5);
    boolean follow = chance(0.5);
    boolean mayReshard = !has(Feature.OPAQUE) || !(copy || follow);
    Map<String, String> fields = null;
    if (has(Feature.FIELDS) && chance(0.6)) {
      fields = new TreeMap<>(Schema.FIRST);
      fields.put(Schema.STOCK, chance(0.7) ? "double" : "long");
      fields.put(Schema.DAY, chance(0.5) ? "keyword" : "date");
      if (chance(0.5)) {
        fields.put(Schema.COLOUR, "keyword");
      }
      if (chance(0.3)) {
        fields.remove(chance(0.5) ? Schema.STOCK : Schema.DAY);
      }
    }
    String name = pick(DRAFTS);
    return request(
        name,
        new Action.CreateDraft(
            copy,
            follow,
            mayReshard && chance(0.3) ? Integer.valueOf(between(1, 4)) : null,
            fields,
            has(Feature.INDEXES) && chance(0.3) ? pick(ANALYZERS) : null));
  }

  private Request publish() {
    String draft = pick(drafts);
    return request(
        draft,
        new Action.Publish(
            has(Feature.DISCARDS) && chance(0.3),
            has(Feature.DISCARDS) && has(Feature.REVISIONS) && chance(0.2),
            !has(Feature.ROW_SHARES) || chance(0.6),
            chance(0.2) ? lastRead.get(draft) : null,
            night));
  }

  private Request checkpoint() {
    String name = pick(CHECKPOINTS);
    return request(
        LIVE, chance(0.8) ? new Action.Checkpoint(name) : new Action.DeleteCheckpoint(name));
  }

  private Request rollback() {
    return request(LIVE, new Action.Rollback(pick(checkpoints)));
  }

  private Request reuseKey() {
    Request first = pick(keyed);
    Action action =
        switch (first.action()) {
          case Action.Write write when chance(0.3) -> another(write);
          case Action.SetSynonyms _ when chance(0.5) -> synonyms();
          case Action.Checkpoint _ when chance(0.5) -> new Action.Checkpoint(pick(CHECKPOINTS));
          case Action.Rollback _ when chance(0.5) -> new Action.Rollback(pick(checkpoints));
          default -> first.action();
        };
    return new Request(++number, first.draft(), action, first.key(), false);
  }

  private Action.Write another(Action.Write write) {
    Map<String, String> values = Map.of(Schema.BY, String.valueOf(number + 1));
    var line = new Line(number + 1, Line.Kind.PUT, pick(IDS), values, 0, null, night, false);
    return new Action.Write(List.of(line), write.path(), null);
  }

  boolean has(Feature feature) {
    return features.contains(feature);
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  private int between(int low, int high) {
    return random.nextInt(low, high + 1);
  }

  private <T> T pick(Collection<T> options) {
    return List.copyOf(options).get(random.nextInt(options.size()));
  }
}
