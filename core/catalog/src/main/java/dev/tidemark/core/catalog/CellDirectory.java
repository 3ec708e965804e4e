package dev.tidemark.core.catalog;

import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.Lineage;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.FeatureLevels;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What cells share: which there are and, in the first cell's catalog, the home of each name. A name
 * keeps its home after a drop, until it is wanted in another cell or the directory is nearly full.
 * A cluster that no cell has joined keeps nothing here.
 */
public final class CellDirectory {
  /** The directory as an immutable value. */
  public record Image(Cells cells, Map<String, String> homes) {}

  private @Nullable Cells cells;
  private final Map<String, String> homes = new LinkedHashMap<>();

  CellDirectory(@Nullable Image image) {
    if (image != null) {
      cells = image.cells();
      image.homes().forEach((name, cell) -> homes.put(name, cell.intern()));
    }
  }

  @Nullable Image image() {
    return cells == null ? null : new Image(cells, new LinkedHashMap<>(homes));
  }

  void replay(CatalogRecord.OfCells record) {
    switch (record) {
      case CatalogRecord.CellsSet set -> cells = set.cells();
      case CatalogRecord.Bound(String cell, List<String> names) ->
          names.forEach(name -> homes.put(name, cell.intern()));
      case CatalogRecord.Unbound(String cell) -> homes.values().removeIf(cell::equals);
    }
  }

  public Optional<Cells> cells() {
    return Optional.ofNullable(cells);
  }

  public Optional<String> home(String collection) {
    return Optional.ofNullable(homes.get(collection));
  }

  public List<String> namesIn(String cell) {
    return homes.keySet().stream().filter(name -> cell.equals(homes.get(name))).toList();
  }

  public int names() {
    return homes.size();
  }

  /** Why {@code backup} does not belong in the cell that {@code live} is, if it does not. */
  public static Optional<String> obstacle(CatalogImage live, CatalogImage backup) {
    Image here = live.directory();
    if (here == null) {
      return Optional.empty();
    }
    String self = here.cells().self().name();
    String source = idOf(backup).name();
    if (!self.equals(source)) {
      return Optional.of("this is cell " + self + ", and the backup is of cell " + source);
    }
    return namesOf(backup).stream()
        .filter(name -> !here.homes().getOrDefault(name, self).equals(self))
        .findFirst()
        .map(name -> "cell " + here.homes().get(name) + " has taken the name " + name);
  }

  /** The directory of {@code live} once {@code backup} is restored into it. */
  public static @Nullable Image restored(CatalogImage live, CatalogImage backup, long base) {
    Image here = live.directory();
    CellId source = idOf(backup);
    if (!source.isFirst()) {
      // Into coordinators without --join, any cell's backup is restored as a cluster of its own.
      return here == null ? null : new Image(successor(here.cells(), backup, base), Map.of());
    }
    Image saved = backup.directory();
    if (here == null && saved == null) {
      return null;
    }
    var members = new LinkedHashMap<String, Cells.Member>();
    var homes = new LinkedHashMap<String, String>();
    Lineage lineage = saved == null ? Lineage.NONE : saved.cells().lineage();
    long service = live.level() < FeatureLevels.SECOND ? 0 : serviceAfter(backup, lineage, base);
    if (saved != null) {
      // It has no gateways of a cell until that has joined it.
      for (Cells.Member member : saved.cells().all()) {
        members.put(member.name(), awaited(member, List.of()));
      }
      homes.putAll(saved.homes());
    }
    if (here != null) {
      here.cells().all().forEach(member -> members.put(member.name(), member));
      homes.putAll(here.homes());
      lineage = here.cells().lineage().replacing(lineage.replaced());
    }
    namesOf(backup).forEach(name -> homes.put(name, source.name()));
    return new Image(
        new Cells(
            source,
            base,
            new ArrayList<>(members.values()),
            saved == null ? List.of() : saved.cells().forgotten(),
            here == null ? List.of() : here.cells().clashes(),
            0,
            new Lineage(
                lineage.replaced(), backup.provenance().beside(), lineage.newcomers(), service)),
        homes);
  }

  /** {@link ServiceIdentity} has put it in the backup's list, unless this replays a 0.6.0 trial. */
  private static long serviceAfter(CatalogImage backup, Lineage lineage, long base) {
    List<Long> beside = backup.provenance().beside();
    if (beside.isEmpty() || backup.provenance().ancestor() != 0) {
      return lineage.service();
    }
    return lineage.replaced().containsAll(beside) ? 0 : base;
  }

  /**
   * The cell becomes the backup's, so that the same backup can take its place again. Before format
   * 4, whose restores name their backups, one that had joined by itself stayed who it was.
   */
  private static Cells successor(Cells live, CatalogImage backup, long base) {
    CellId source = idOf(backup);
    boolean stays = !live.all().isEmpty() && backup.provenance().restoredFrom() == null;
    var self = new CellId(source.name(), stays ? live.self().origin() : source.origin(), base);
    return live.resumed(self, live.all());
  }

  /**
   * A cell that has had a break is still the one that it was. If it counted as just restored, one
   * that had been replaced would displace its successor ({@code RegistrarTest}).
   */
  public void remain(CellId self) {
    if (cells != null && !self.isFirst()) {
      cells = cells.resumed(self.afterBreak(), cells.all());
    }
  }

  /** Has a first cell that may have lost names hear every other cell's before it gives out any. */
  public void awaitOthers() {
    if (cells != null && cells.self().isFirst()) {
      List<Cells.Member> all =
          cells.all().stream().map(each -> awaited(each, each.gateways())).toList();
      cells = cells.resumed(cells.self(), all);
    }
  }

  private static Cells.Member awaited(Cells.Member cell, List<String> gateways) {
    return new Cells.Member(cell.id(), gateways, !cell.id().isFirst(), cell.coordinators());
  }

  /** The cell that a catalog is of. */
  public static CellId idOf(CatalogImage image) {
    return image.directory() == null ? CellId.FIRST : image.directory().cells().self();
  }

  /** The names of a catalog's collections. */
  public static List<String> namesOf(CatalogImage image) {
    return image.collections().stream()
        .map(state -> DraftName.owner(state.spec().name()))
        .distinct()
        .toList();
  }
}
