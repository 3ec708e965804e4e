package dev.tidemark.core.planner;

import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.ReplicaReport.Pin;
import dev.tidemark.core.protocol.Route;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.core.protocol.SliceRows;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.IgnoredLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.status.Memory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A node that has whatever it is told to hold, at once, and admits at whatever it is offered. */
final class FakeNode {
  final String id;
  final Map<String, Assignment> assigned = new HashMap<>();
  final Map<String, CollectionSpec> specs = new HashMap<>();
  final Map<String, Pin> admitting = new HashMap<>();
  final Map<String, Route> routes = new HashMap<>();
  final Map<String, List<Pin>> pins = new HashMap<>();

  final List<ToPeer.Prefetch> hints = new ArrayList<>();

  /** Slices of this version and later ones stay loading. */
  long loadsBefore = Long.MAX_VALUE;

  /** The collections of which it opens no view that current lacks. */
  final Set<String> neverOpensNextOf = new HashSet<>();

  /** The objects that it finds missing from the store. Only staged ones count. */
  final Set<StoredObject> lost = new HashSet<>();

  /** Whether it says that its loads hang. */
  boolean stalls;

  /** Whether it loads the changes that are staged. */
  boolean stages = true;

  /** Its reports claim no later command, as if it had held all this before it was asked to. */
  long admitsThrough = Long.MAX_VALUE;

  List<ShardSet> closeBehind = List.of();
  boolean silent;
  boolean warming;
  String troubled = "shop";
  long patchedBytes;
  long pinnedLineBytes;

  /** The rows that it finds in each shard of the shop, if it counts them. */
  long liveRows = -1;

  /** What it has built from patches for each other collection, while it holds that. */
  long patchedElsewhere;

  /** How many times it was given a slice of a collection of which it had none. */
  int copiesBegun;

  long missingBytes;
  List<ReplicaReport.Trouble> troubles = List.of();
  List<ReplicaReport.Waste> waste = List.of();
  List<String> workers = List.of();
  Map<String, Long> heat = Map.of();
  private final Set<String> changed = new LinkedHashSet<>();
  Session session = Session.NONE;
  long applied = -1;
  private long reports;

  FakeNode(String id) {
    this.id = id;
  }

  /** Says whether it will report. */
  boolean receive(ToPeer message) {
    if (silent) {
      return false;
    } else if (message instanceof ToPeer.Open open) {
      session = open.session();
      return true;
    } else if (message instanceof ToPeer.Prefetch hint) {
      hints.add(hint);
    } else if (message instanceof ToPeer.Command command) {
      applied = command.sequence();
      workers = command.directory() == null ? workers : command.directory().workers();
      changed.addAll(command.released());
      command.released().forEach(assigned::remove);
      for (Assignment each : command.assignments()) {
        changed.add(each.collection());
        Assignment old = assigned.put(each.collection(), each);
        copiesBegun += !each.slices().isEmpty() && (old == null || old.slices().isEmpty()) ? 1 : 0;
        if (each.spec() != null) {
          specs.put(each.collection(), each.spec());
        }
        if (!each.entry()) {
          admitting.remove(each.collection());
        } else if (each.offer() != null) {
          routes.put(each.collection(), each.offer());
          admitting.put(each.collection(), new Pin(each.offer().id(), each.offer().version()));
        }
      }
      return true;
    }
    return false;
  }

  /** Opens a cursor at the route that it admits at. */
  void pin(String collection) {
    pins.put(collection, List.of(admitting.get(collection)));
  }

  List<Long> versions(String collection) {
    return assigned.get(collection).slices().stream().map(SliceId::viewVersion).toList();
  }

  void touchAll() {
    changed.addAll(assigned.keySet());
  }

  FromPeer.Report report() {
    var reported = new ArrayList<ReplicaReport>();
    var emptied = new ArrayList<String>();
    for (String name : changed) {
      Assignment held = assigned.get(name);
      if (held == null) {
        emptied.add(name);
      } else {
        reported.add(
            new ReplicaReport(
                name,
                held.slices().stream().filter(slice -> isOpen(held, slice)).toList(),
                held.slices().stream().filter(slice -> !isOpen(held, slice)).toList(),
                closeBehind,
                held.staged().stream()
                    .filter(it -> stages && Collections.disjoint(it.objects(), lost))
                    .map(Assignment.Staged::change)
                    .toList(),
                missingBytes,
                0,
                name.equals("shop") ? patchedBytes : held.slices().isEmpty() ? 0 : patchedElsewhere,
                0,
                troubles(held),
                admitting.get(name),
                pins.getOrDefault(name, List.of()),
                name.equals("shop") ? waste : List.of(),
                name.equals("shop") ? rowsOf(held) : List.of(),
                0));
      }
    }
    changed.clear();
    return new FromPeer.Report(
        session,
        reports++,
        Math.min(applied, admitsThrough),
        Memory.NONE,
        reported,
        emptied,
        0,
        heat,
        warming,
        false,
        FromPeer.Phase.SERVING,
        pinnedLineBytes);
  }

  private List<SliceRows> rowsOf(Assignment held) {
    return held.slices().stream()
        .filter(slice -> liveRows >= 0 && isOpen(held, slice))
        .map(
            slice ->
                new SliceRows(
                    slice, Collections.nCopies(slice.shards().size(), liveRows), IgnoredLines.NONE))
        .toList();
  }

  private boolean isOpen(Assignment held, SliceId slice) {
    return slice.viewVersion() < loadsBefore
        && (slice.viewVersion() <= held.current().number()
            || !neverOpensNextOf.contains(held.collection()));
  }

  private List<ReplicaReport.Trouble> troubles(Assignment held) {
    if (stalls) {
      return List.of(new ReplicaReport.Trouble(new StoredObject("1/0-f", 0, 1, 0), false, "hangs"));
    }
    return Stream.concat(
            troubles.stream().filter(_ -> held.collection().equals(troubled)),
            held.staged().stream()
                .flatMap(it -> it.objects().stream())
                .filter(lost::contains)
                .map(it -> new ReplicaReport.Trouble(it, true, "missing")))
        .toList();
  }
}
