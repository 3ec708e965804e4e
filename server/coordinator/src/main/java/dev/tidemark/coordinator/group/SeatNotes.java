package dev.tidemark.coordinator.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.Tenancy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Spares a group that has restarted a listing of the store, which can take minutes.
 *
 * <p>A replacement's note is named after the new member, so a group that has forgotten that member
 * cannot ask for it. Two more notes are named after a member that the group does know. {@code left}
 * says that it has been replaced. {@code seated} says that all who had its seat before it have
 * their {@code left}, and that it will get its own before a successor holds anything. If every
 * member is seated and none has left, a listing would show nothing new ({@code SeatNotesTest}).
 */
public final class SeatNotes implements Witness {
  private static final String SEATED = "seated ";
  private static final String LEFT = "left ";

  private final Witness store;
  private final List<Member> founders;
  private final BooleanSupplier isBlank;

  /**
   * Wraps the store's notes.
   *
   * @param founders a member of generation 0 for each seat, at any address
   * @param isBlank as in {@link Roster#isBlank}
   */
  public SeatNotes(Witness store, List<Member> founders, BooleanSupplier isBlank) {
    this.store = store;
    this.founders = founders;
    this.isBlank = isBlank;
  }

  /** The reply may leave out the replacements that {@code notes} supersede. */
  @Override
  public CompletableFuture<List<String>> exchange(long group, List<String> notes) {
    List<Member> known = membersIn(notes);
    List<Member> holders = known.stream().filter(each -> !isReplaced(each, known)).toList();
    List<String> seated = names(SEATED, holders);
    List<String> left = names(LEFT, holders);
    List<String> sought = Stream.concat(seated.stream(), left.stream()).toList();
    return store
        .exchange(group, Tenancy.with(Tenancy.FIND_ONLY, sought))
        .thenCompose(
            found ->
                found.equals(Tenancy.with(Tenancy.MARKED, seated))
                    ? completedFuture(Tenancy.with(Tenancy.MARKED, notes))
                    : addAndList(group, notes, holders));
  }

  /**
   * Two operators can give one seat to two members, neither of which knows of the other. Each note
   * is added before its listing, so at least one of the two listings has both.
   */
  private CompletableFuture<List<String>> addAndList(
      long group, List<String> notes, List<Member> holders) {
    CompletableFuture<List<String>> added = store.exchange(group, notes);
    return (notes.isEmpty() ? added : added.thenCompose(_ -> store.exchange(group, notes)))
        .thenCompose(
            all -> all.contains(Tenancy.MARKED) ? seat(group, holders, all) : completedFuture(all))
        .thenApply(all -> all.stream().filter(note -> !isSeatNote(note)).toList());
  }

  /** Only a new member must succeed. A full store would otherwise keep the others from starting. */
  private CompletableFuture<List<String>> seat(long group, List<Member> holders, List<String> all) {
    List<Member> ever = membersIn(all);
    List<String> left = names(LEFT, ever.stream().filter(each -> isReplaced(each, ever)).toList());
    var added = new ArrayList<>(all.stream().filter(Witness::isReplacement).toList());
    added.addAll(left);
    added.addAll(names(SEATED, holders.stream().filter(each -> !isReplaced(each, ever)).toList()));
    return store
        .exchange(group, Tenancy.with(Tenancy.ADD_ONLY, added))
        .thenApply(
            taken -> {
              if (isBlank.getAsBoolean() && !taken.containsAll(left)) {
                throw new TidemarkException(
                    ErrorCode.UNAVAILABLE, "the store has not recorded the replaced members");
              }
              return all;
            });
  }

  private List<Member> membersIn(List<String> notes) {
    Stream<Member> later = notes.stream().filter(Witness::isReplacement).map(Witness::parse);
    return Stream.concat(founders.stream(), later).toList();
  }

  private static boolean isReplaced(Member member, List<Member> all) {
    return all.stream()
        .anyMatch(
            other ->
                other.id().equals(member.id()) && Roster.SUCCESSION.compare(other, member) > 0);
  }

  /** A founder's address is left out, since its successor's flags do not have it. */
  private static List<String> names(String kind, List<Member> members) {
    return members.stream()
        .map(member -> kind + (member.generation() == 0 ? member.id() : Witness.note(member)))
        .toList();
  }

  private static boolean isSeatNote(String note) {
    return note.startsWith(SEATED) || note.startsWith(LEFT);
  }
}
