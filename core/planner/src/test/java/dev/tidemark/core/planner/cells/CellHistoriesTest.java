package dev.tidemark.core.planner.cells;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellSurvey;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.model.Change;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Adds, cuts off, loses, forgets and restores cells at random, with backups of any age, replaced
 * members and reused names, while clients write wherever they are let. The catalogs and the
 * directory are the real ones. The network, the fence and the look for old coordinators are models.
 */
class CellHistoriesTest {
  private static final String FIRST = "first";
  private static final List<String> CELLS = List.of(FIRST, "east", "west");
  private static final List<String> NAMES = List.of("a", "b", "c");

  private enum Reach {
    WHOLE,
    /** Its reports are lost, and it can be asked. */
    ONE_WAY,
    SILENT,
    STOPPED
  }

  /** One group of coordinators, for as long as it has existed. */
  private static final class Life {
    final String cell;
    Group group;
    Reach reach = Reach.WHOLE;
    boolean open;

    /** By name, the writes that it must have. */
    final Map<String, SortedSet<Long>> owed = new TreeMap<>();

    Life(String cell, Group group) {
      this.cell = cell;
      this.group = group;
    }

    boolean serves(String name) {
      return open && group.serves(name);
    }
  }

  private record Backup(
      String cell, CatalogImage image, Coordinators of, Map<String, SortedSet<Long>> writes) {}

  private final List<Life> lives = new ArrayList<>();
  private final List<Backup> backups = new ArrayList<>();
  private final Map<String, Integer> done = new TreeMap<>();

  /** Who the operator takes each cell to be. */
  private final Map<String, Life> service = new TreeMap<>();

  private SplittableRandom random;
  private long base;
  private String where;

  @Test
  void noNameIsServedTwiceAndOnlyWritesAfterARestoredBackupAreLost() {
    for (int seed = 0; seed < 300; seed++) {
      random = new SplittableRandom(seed);
      Stream.of(lives, backups).forEach(List::clear);
      service.clear();
      enter(new Life(FIRST, Group.alone())).open = true;
      for (int step = 1; step <= 100; step++) {
        where = "step %d of seed %d".formatted(step, seed);
        base = (2 + step) * 100L * Group.BASE;
        try {
          act(pick(CELLS), pick(NAMES));
        } catch (TidemarkException refusal) {
          count(refusal.getMessage().contains("not known to be") ? "doubted" : "refused");
        }
        exchangeReports();
        NAMES.forEach(this::writeAndCheck);
      }
    }
    assertThat(done)
        .containsKeys(
            "doubted",
            "fenced",
            "forgotten",
            "restored",
            "first restored",
            "replaced",
            "told a newer cell");
  }

  private void act(String cell, String name) {
    Life life = service.get(cell);
    if (life == null) {
      enter(new Life(cell, Group.cell(cell, base)));
      return;
    }
    boolean later = !cell.equals(FIRST);
    switch (random.nextInt(9)) {
      case 0, 1 -> create(life, name);
      case 2 -> drop(life, name);
      case 3 ->
          backups.add(
              new Backup(cell, life.group.image(), life.group.coordinators, copy(life.owed)));
      case 4 -> {
        life.reach = later ? pick(List.of(Reach.values())) : Reach.WHOLE;
        life.open &= life.reach != Reach.STOPPED;
      }
      case 5 -> replaceMember(life);
      case 6 -> forget(cell);
      case 7 -> restore(cell);
      default ->
          pick(lives.stream().filter(it -> it == life || !it.cell.equals(FIRST)).toList()).reach =
              Reach.WHOLE;
    }
  }

  private void create(Life life, String name) {
    if (life.open && !life.group.membership.names().contains(name)) {
      boolean alone = life.group.image().directory() == null;
      life.group.create(name, alone ? null : first().bind(name, life.cell));
    }
  }

  private static void drop(Life life, String name) {
    if (life.open && life.group.membership.names().contains(name)) {
      life.group.drop(name);
      life.owed.remove(name);
    }
  }

  /** The member gets another address, and half the time the group has to be forced. */
  private void replaceMember(Life life) {
    if (life.reach == Reach.WHOLE) {
      var moved = new Coordinators(life.group.coordinators.group(), List.of("c1:" + base));
      var group = new Group(life.group.image(), 1 << 30, moved);
      life.group = random.nextBoolean() ? group.forced(base) : group;
      life.open &= life.cell.equals(FIRST);
      count("replaced");
    }
  }

  private void forget(String cell) {
    var call = new Call.ForgetCell(cell, base, false);
    clearWayFor(call);
    first().registrar.forget(call);
    service.remove(cell);
    count("forgotten");
  }

  private void restore(String cell) {
    List<Backup> own = backups.stream().filter(backup -> backup.cell().equals(cell)).toList();
    if (own.isEmpty()) {
      return;
    }
    Backup backup = pick(own);
    Group restored;
    if (cell.equals(FIRST)) {
      replaceFirst(backup);
      service.get(FIRST).reach = Reach.STOPPED;
      service.get(FIRST).open = false;
      restored = new Group(Restore.into(Group.alone().image(), backup.image(), base), 1 << 30);
      // The manual has every cell join it before anything is created, so those must be reached.
      service.values().stream()
          .filter(life -> !life.cell.equals(FIRST))
          .forEach(life -> life.reach = Reach.WHOLE);
    } else {
      Group fresh = Group.cell(cell, base);
      Call.Reserve call = fresh.reservation(backup.image(), backup.of(), base);
      clearWayFor(call);
      first().registrar.reserve(call);
      restored = new Group(fresh.restored(backup.image(), base), 1 << 30, fresh.coordinators);
    }
    Life heir = enter(new Life(cell, restored));
    heir.open = cell.equals(FIRST);
    heir.owed.putAll(copy(backup.writes()));
    count(cell.equals(FIRST) ? "first restored" : "restored");
  }

  /** Tells the other cells as a restore does, and starts the old first cell beside all of them. */
  private void replaceFirst(Backup backup) {
    Cells saved = new Catalog(backup.image()).directory().cells().orElse(null);
    Cells old = first().membership.cells();
    // A backup that names none of its present cells is restored as a copy.
    if (saved == null
        || saved.met().stream()
            .noneMatch(
                cell ->
                    old.met().stream()
                        .anyMatch(it -> it.is(cell.name(), cell.coordinators().group())))) {
      return;
    }
    CellSurvey survey =
        CellSurvey.of(
            List.of(saved),
            cells -> {
              var answers = new LinkedHashMap<Cells.Member, Cells>();
              cells.forEach(
                  cell ->
                      answering(cell)
                          .forEach(life -> answers.put(cell, life.group.membership.cells())));
              return answers;
            });
    if (survey
        .missing(List.of(), at -> livesAt(at).allMatch(life -> life.reach == Reach.STOPPED))
        .isPresent()) {
      throw new TidemarkException(ErrorCode.CONFLICT, "a cell is not known to be told");
    }
    long group = first().coordinators.group();
    survey.reached().stream()
        .flatMap(this::answering)
        .forEach(life -> life.group.membership.noteReplaced(List.of(group)));

    Set<Map.Entry<String, Long>> vouching =
        lives.stream()
            .filter(
                life ->
                    !life.cell.equals(FIRST) && !life.group.membership.cells().hasReplaced(group))
            .map(life -> Map.entry(life.cell, life.group.coordinators.group()))
            .collect(Collectors.toSet());
    assertThat(old.isVouchedFor(vouching))
        .as("whether the old first cell opens at %s", where)
        .isFalse();
    count(survey.reached().size() > saved.met().size() ? "told a newer cell" : "told");
  }

  private Stream<Life> livesAt(Coordinators at) {
    return lives.stream().filter(life -> life.group.coordinators.group() == at.group());
  }

  private Stream<Life> answering(Cells.Member cell) {
    return livesAt(cell.coordinators())
        .filter(life -> life.reach == Reach.WHOLE || life.reach == Reach.ONE_WAY);
  }

  private void clearWayFor(Call.Replacing call) {
    first().cell.pass(Registrar.SILENCE_MS);
    lives.stream().filter(this::reports).forEach(this::report);
    Call.Absence absence = first().registrar.absence(call);
    List<Life> old =
        lives.stream().filter(life -> absence.groups().contains(life.group.coordinators)).toList();
    if (!absence.groups().contains(Coordinators.UNKNOWN)
        && old.stream().noneMatch(life -> life.reach == Reach.SILENT)) {
      old.stream().filter(life -> life.open).forEach(_ -> count("fenced"));
      old.forEach(life -> life.open = false);
      first().registrar.confirm(absence);
    }
  }

  private boolean reports(Life life) {
    return life.reach == Reach.WHOLE && !life.cell.equals(FIRST);
  }

  private void report(Life life) {
    life.open = catchThrowable(() -> life.group.join(first())) == null;
  }

  private void exchangeReports() {
    for (int round = 0; round < 3; round++) {
      lives.stream().filter(this::reports).forEach(this::report);
    }
  }

  private void writeAndCheck(String name) {
    List<Life> servers = lives.stream().filter(life -> life.serves(name)).toList();
    assertThat(servers).as("the cells that serve %s at %s", name, where).hasSizeLessThan(2);
    for (Life life : servers) {
      assertThat(service.values()).as("who acknowledges %s at %s", name, where).contains(life);
      life.group.cell.record(
          new CatalogRecord.Saved(name, new Change.Seal(List.of()), List.of(), 0, List.of()));
      life.owed.computeIfAbsent(name, _ -> new TreeSet<>()).add(writesOf(life, name).getLast());
    }
    for (Life life : service.values()) {
      if (life.owed.containsKey(name)) {
        assertThat(writesOf(life, name))
            .as("%s at %s", name, where)
            .isEqualTo(List.copyOf(life.owed.get(name)));
      }
    }
  }

  private static List<Long> writesOf(Life life, String name) {
    Catalog catalog = life.group.cell.catalog();
    return catalog.collection(name).orElseThrow().waiting().stream().map(Waiting::number).toList();
  }

  private Life enter(Life life) {
    lives.add(life);
    service.put(life.cell, life);
    return life;
  }

  private Group first() {
    return service.get(FIRST).group;
  }

  private static Map<String, SortedSet<Long>> copy(Map<String, SortedSet<Long>> writes) {
    var copy = new TreeMap<String, SortedSet<Long>>();
    writes.forEach((name, numbers) -> copy.put(name, new TreeSet<>(numbers)));
    return copy;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void count(String what) {
    done.merge(what, 1, Integer::sum);
  }
}
