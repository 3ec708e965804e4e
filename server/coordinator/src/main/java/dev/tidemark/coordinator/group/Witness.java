package dev.tidemark.coordinator.group;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A record, outside the group, of the members that have been replaced. Without it, a replaced
 * member and two disks from before its replacement would look like a whole group, and would go on
 * without what the new member holds. See {@code ReplacementTest}.
 */
public interface Witness {
  /** Adds {@code notes} to those kept for the group, durably, and returns them all. */
  CompletableFuture<List<String>> exchange(long group, List<String> notes);

  /** Has the witness keep the replacements in {@code members}, and returns all that it knows. */
  default CompletableFuture<List<Member>> consult(long group, List<Member> members) {
    List<String> notes =
        members.stream().filter(m -> m.generation() > 0).map(Witness::note).toList();
    return exchange(group, notes)
        .thenApply(all -> all.stream().filter(Witness::isReplacement).map(Witness::parse).toList());
  }

  static String note(Member replacement) {
    return replacement.generation() + " " + replacement;
  }

  /** The group has notes of other kinds too. */
  static boolean isReplacement(String note) {
    return Character.isDigit(note.charAt(0));
  }

  static Member parse(String note) {
    int space = note.indexOf(' ');
    Member member = Member.parse(note.substring(space + 1));
    return new Member(member.id(), member.address(), Long.parseLong(note.substring(0, space)));
  }
}
