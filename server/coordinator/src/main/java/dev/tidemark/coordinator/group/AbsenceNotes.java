package dev.tidemark.coordinator.group;

import dev.tidemark.store.Tenancy;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps long absences on record in the store, so that the other members can all restart without the
 * absent one. Their own logs cannot tell them that it is still absent, since all may be old copies.
 *
 * <ol>
 *   <li>The leader commits a random <b>ticket</b> for the absence, and then adds the note "absent"
 *       for it.
 *   <li>When the member answers again, the leader adds the note "back". Only then does it drop the
 *       ticket, and only then can the member return.
 * </ol>
 *
 * <p>A ticket <b>stands</b> while it has the first note and not the second. Notes are only ever
 * added, so it does no harm if one arrives late or twice. Only the thread that polls uses this, and
 * {@code verify/spec/group.pml} models it.
 */
final class AbsenceNotes {
  /** A member that is back sooner, as in a rolling restart, needs no store to return. */
  static final long RECORD_AFTER_MS = 45_000;

  static final long ASK_AGAIN_MS = 1_000;

  private static final String ABSENT = "absent-";
  private static final String BACK = "back-";

  private final Witness store;
  private final LongSupplier group;
  private final LongSupplier clockMs;
  private final Map<String, Long> awaySinceMs = new HashMap<>();

  /** Those that the store has shown to this process. */
  private volatile Set<String> notes = Set.of();

  private volatile boolean hasListed;
  private CompletableFuture<?> asking = CompletableFuture.completedFuture(true);
  private long askAgainAtMs = Long.MIN_VALUE;

  AbsenceNotes(Witness store, LongSupplier group, LongSupplier clockMs) {
    this.store = store;
    this.group = group;
    this.clockMs = clockMs;
  }

  static boolean isOne(String note) {
    return note.startsWith(ABSENT) || note.startsWith(BACK);
  }

  /** For the leader: sends any notes that are due, and returns the tickets that should follow. */
  Map<String, Long> review(Attendance committed, Predicate<String> takesPart) {
    long nowMs = clockMs.getAsLong();
    awaySinceMs.keySet().retainAll(committed.absent());
    var tickets = new HashMap<String, Long>();
    var due = new ArrayList<String>();
    for (String seat : committed.absent()) {
      long awayMs = nowMs - awaySinceMs.computeIfAbsent(seat, _ -> nowMs);
      Long ticket = committed.tickets().get(seat);
      if (ticket == null && !takesPart.test(seat) && awayMs >= RECORD_AFTER_MS) {
        tickets.put(seat, new SecureRandom().nextLong(1, Long.MAX_VALUE));
      } else if (ticket != null && !notes.contains(BACK + ticket)) {
        tickets.put(seat, ticket);
        due.add((takesPart.test(seat) ? BACK : ABSENT) + ticket);
      }
    }
    if (!notes.containsAll(due)) {
      ask(Tenancy.with(Tenancy.ADD_ONLY, due));
    }
    return tickets;
  }

  /**
   * For the gate: the silent seats whose ticket, in the longest log that was heard, stands. It does
   * not wait for the store, since a missing member may answer sooner.
   */
  Set<String> excused(RollCall round) {
    var tickets = new HashMap<>(ticketsOfLongestLog(round));
    tickets.keySet().retainAll(round.missing());
    Set<String> excused =
        tickets.entrySet().stream()
            .filter(each -> stands(each.getValue()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    if (excused.size() < tickets.size()) {
      ask(
          Tenancy.with(
              Tenancy.FIND_ONLY,
              tickets.values().stream()
                  .flatMap(each -> Stream.of(ABSENT + each, BACK + each))
                  .toList()));
    }
    return excused;
  }

  /**
   * For a forced start: ends the standing tickets that the longest log lacks, and says whether none
   * is left. If every disk that had such a ticket has lost it, its member would return with no
   * note.
   */
  boolean endLost(RollCall round) {
    if (!hasListed) {
      ask(List.of(Witness.LIST_ALL));
      return false;
    }
    Collection<Long> kept = ticketsOfLongestLog(round).values();
    List<String> ends =
        notes.stream()
            .filter(note -> note.startsWith(ABSENT))
            .map(note -> Long.parseLong(note.substring(ABSENT.length())))
            .filter(ticket -> stands(ticket) && !kept.contains(ticket))
            .map(ticket -> BACK + ticket)
            .toList();
    if (!ends.isEmpty()) {
      ask(Tenancy.with(Tenancy.ADD_ONLY, ends));
    }
    return ends.isEmpty();
  }

  private static Map<String, Long> ticketsOfLongestLog(RollCall round) {
    return round.answers().values().stream()
        .max(Comparator.comparing(MemberStatus::logEnd))
        .map(MemberStatus::tickets)
        .orElse(Map.of());
  }

  private boolean stands(long ticket) {
    Set<String> known = notes;
    return known.contains(ABSENT + ticket) && !known.contains(BACK + ticket);
  }

  private void ask(List<String> request) {
    if (asking.isDone() && clockMs.getAsLong() >= askAgainAtMs) {
      askAgainAtMs = clockMs.getAsLong() + ASK_AGAIN_MS;
      asking =
          store
              .exchange(group.getAsLong(), request)
              .thenAccept(
                  found -> {
                    notes =
                        Stream.concat(notes.stream(), found.stream()).collect(Collectors.toSet());
                    if (request.contains(Witness.LIST_ALL)) {
                      hasListed = true;
                    }
                  });
    }
  }
}
