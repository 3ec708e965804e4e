package dev.tidemark.core.planner.cells;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.model.Change;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Adds, cuts off, loses, forgets and restores cells at random, with backups of any age, replaced
 * members and reused names, while clients write wherever they are let. The catalogs and the
 * directory are the real ones. The network, the fence and the stores are models.
 */
class CellHistoriesTest {
  private static final String FIRST = "first";
  private static final List<String> CELLS = List.of(FIRST, "east", "west");
  private static final List<String> NAMES = List.of("a", "b", "c");

  private enum Reach {
    WHOLE,
    /** Its reports are lost. Its store is in the operator's reach. */
    CUT_OFF,
    /** So is its store. */
    SILENT,
    STOPPED
  }

  /** One group of coordinators, for as long as it has existed. */
  private static final class Life {
    final String cell;
    Group group;
    Reach reach = Reach.WHOLE;
    boolean open;
    boolean evicted;

    /** By name, the writes that it must have. */
    final Map<String, SortedSet<Long>> owed = new TreeMap<>();

    Life(String cell, Group group) {
      this.cell = cell;
      this.group = group;
    }

    boolean serves(String name) {
      return open && !evicted && group.serves(name);
    }
  }

  private record Backup(String cell, Group saved, Map<String, SortedSet<Long>> writes) {}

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
            "evicted while running",
            "forgotten",
            "restored",
            "first restored",
            "replaced",
            "copied");
  }

  private void act(String cell, String name) {
    Life life = service.get(cell);
    if (life == null) {
      enter(new Life(cell, Group.cell(cell, base)));
      return;
    }
    boolean later = !cell.equals(FIRST);
    switch (random.nextInt(10)) {
      case 0, 1 -> create(life, name);
      case 2 -> drop(life, name);
      case 3 -> backups.add(new Backup(cell, life.group.backUp(), copy(life.owed)));
      case 4 -> {
        life.reach = later ? pick(List.of(Reach.values())) : Reach.WHOLE;
        life.open &= life.reach != Reach.STOPPED;
      }
      case 5 -> replaceMember(life);
      case 6 -> forget(cell);
      case 7 -> restore(cell);
      case 8 -> joinACopy(life);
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
    first()
        .registrar
        .forget(new Call.ForgetCell(cell, base, evict(new Call.ForgetCell(cell, base, false))));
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
      service.get(FIRST).evicted = true;
      restored = Group.alone().replace(backup.saved(), OptionalLong.of(first().service()), base);
      // The manual has every cell join it before anything is created, so those must be reached.
      service.values().stream()
          .filter(life -> !life.cell.equals(FIRST))
          .forEach(life -> life.reach = Reach.WHOLE);
    } else {
      Group fresh = Group.cell(cell, base);
      CatalogImage image = backup.saved().image();
      Coordinators source = backup.saved().coordinators;
      boolean isEvicted = evict(fresh.reservation(image, source, base, false));
      first().registrar.reserve(fresh.reservation(image, source, base, isEvicted));
      restored = new Group(fresh.restored(image, base), 1 << 30, fresh.coordinators);
    }
    Life heir = enter(new Life(cell, restored));
    heir.open = cell.equals(FIRST);
    heir.owed.putAll(copy(backup.writes()));
    count(cell.equals(FIRST) ? "first restored" : "restored");
  }

  /** A cell is started with the address of a trial copy, which must change nothing. */
  private void joinACopy(Life life) {
    if (!life.cell.equals(FIRST) && life.group.service() != 0) {
      Group copy = Group.alone().copyOf(first(), base);
      assertThat(catchThrowable(() -> life.group.join(copy)))
          .as(where)
          .hasMessageContaining("another service");
      count("copied");
    }
  }

  /** Evicts whom the call would replace, if their stores are in reach, and says whether it did. */
  private boolean evict(Call.Replacing call) {
    first().cell.pass(Registrar.SILENCE_MS);
    lives.stream().filter(this::reports).forEach(this::report);
    Call.Absence absence = first().registrar.absence(call);
    List<Life> old =
        lives.stream().filter(life -> absence.groups().contains(life.group.coordinators)).toList();
    if (absence.groups().contains(Coordinators.UNKNOWN)
        || old.stream().anyMatch(life -> life.reach == Reach.SILENT)) {
      return false;
    }
    old.stream().filter(life -> life.open).forEach(_ -> count("evicted while running"));
    old.forEach(life -> life.evicted = true);
    return true;
  }

  private boolean reports(Life life) {
    return life.reach == Reach.WHOLE && !life.evicted && !life.cell.equals(FIRST);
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
