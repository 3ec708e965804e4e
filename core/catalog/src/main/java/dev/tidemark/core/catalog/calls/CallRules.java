package dev.tidemark.core.catalog.calls;

import static dev.tidemark.core.catalog.SubjectNames.existence;
import static dev.tidemark.core.catalog.SubjectNames.settings;
import static dev.tidemark.core.catalog.SubjectNames.use;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.FileReceipts;
import dev.tidemark.core.catalog.Receipt;
import dev.tidemark.core.catalog.Receipts;
import dev.tidemark.core.catalog.SubjectNames;
import dev.tidemark.core.catalog.collection.Sources;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.NumberedKey;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a call that changes something is new, a repeat, or too late. This is the only
 * place where a {@link WriteToken} is checked.
 *
 * <ol>
 *   <li>A call whose key has a receipt is a repeat. It is answered, and changes nothing. If the
 *       receipt is of another body or another collection, the call is refused. So it is if the
 *       receipt has outlasted its time, and the call may be a new one.
 *   <li>One whose token's epoch has closed is refused, since its receipt may be gone. So is a write
 *       below its {@link WriterWindows writer's floor}, and a call that began while its name was in
 *       another cell.
 *   <li>One whose subject has changed since its token, or whose key has been {@link Fences fenced}
 *       since, is refused. So is every other attempt with that token from now on, and none has a
 *       receipt, so its sender may take a fresh token, but see {@link RecreatedCollections}.
 * </ol>
 */
public final class CallRules {
  /**
   * What a call is meant for.
   *
   * @param guards must not have changed since the call's token
   * @param changes what the call makes out of date for other calls
   */
  private record Subjects(List<String> guards, List<String> changes) {
    Subjects(String guard, List<String> changes) {
      this(List.of(guard), changes);
    }
  }

  private static final String ANOTHER_BODY = "this Idempotency-Key was used with another body";

  private CallRules() {}

  /** Whether an earlier attempt carried the call out. If not, it throws unless this one may. */
  public static boolean isRepeat(Catalog catalog, Call.Guarded<?> call) {
    // What does not exist is not found, whatever the token. That is how a call finds its cell.
    boolean missing =
        switch (call.call()) {
          case Call.About about -> catalog.collection(about.collection()).isEmpty();
          case Call.Drain drain -> catalog.node(drain.node()).isEmpty();
          case Call.Forget forget -> catalog.node(forget.node()).isEmpty();
          default -> false;
        };
    if (missing && call.call() instanceof Call.About && !(call.call() instanceof Call.Drop)) {
      return false;
    }
    Optional<Receipt> receipt = find(catalog, call);
    if (call.call() instanceof Call.Switch it) {
      Optional<Receipt> body = catalog.receipts().find(idOf(catalog, it), bodyText(call));
      if (body.isPresent() && !RecreatedCollections.isOfBody(body.get().change(), call.digest())) {
        requireUnexpired(catalog, body.get(), call.token());
        throw new TidemarkException(ErrorCode.CONFLICT, ANOTHER_BODY);
      }
    }
    if (receipt.isPresent()) {
      requireUnexpired(catalog, receipt.get(), call.token());
      requireSameCall(catalog, call, receipt.get());
      return true;
    }
    if (!missing) {
      List<String> guards = subjects(catalog, call.call()).guards();
      String name = Call.collectionOf(call);
      try {
        check(catalog, call.token(), name, call.key(), guards);
      } catch (TidemarkException why) {
        throw RecreatedCollections.refusal(
            catalog, name, call.token(), call.digest(), id -> bodyIn(catalog, id, call), why);
      }
    }
    return false;
  }

  /** The second receipt of a switch, whose first has its change in place of its digest. */
  public static CatalogRecord.Called body(Catalog catalog, Call.Guarded<?> call) {
    return new CatalogRecord.Called(
        Receipts.key(idOf(catalog, (Call.Switch) call.call()), bodyText(call)),
        List.of(),
        RecreatedCollections.stamp(call.digest(), call.token()),
        Receipts.family(Call.collectionOf(call)));
  }

  private static Optional<Long> bodyIn(Catalog catalog, long id, Call.Guarded<?> call) {
    return call.call() instanceof Call.Switch
        ? catalog.receipts().find(id, bodyText(call)).map(Receipt::change)
        : Optional.empty();
  }

  private static String bodyText(Call.Guarded<?> call) {
    String path = call.call() instanceof Call.Publish publish ? publish.draft() : "rollback";
    return "body for " + path + " " + call.key();
  }

  private static void requireSameCall(Catalog catalog, Call.Guarded<?> call, Receipt receipt) {
    // Formats 1 and 2 kept no digest, and a switch has its subject in its key.
    if (!(call.call() instanceof Call.Switch)
        && receipt.change() != 0
        && receipt.change() != digest(catalog, call)) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "this Idempotency-Key was used for another call, or for an earlier collection of this name");
    }
    // To answer for a later draft or collection of the name would leave that one as it is.
    if (call.call() instanceof Call.Publish publish
        && mayMeanAnother(catalog, call, publish.draft())) {
      throw conflict(
          "this Idempotency-Key has published an earlier draft of this name", receipt.change());
    }
    if (call.call() instanceof Call.Drop drop && mayMeanAnother(catalog, call, drop.collection())) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "this Idempotency-Key has dropped an earlier collection of this name");
    }
  }

  /** Whether a name is in use again, and the call is not known to have begun before that. */
  private static boolean mayMeanAnother(Catalog catalog, Call.Guarded<?> call, String name) {
    return catalog.collection(name).isPresent()
        && (call.token().equals(WriteToken.NONE)
            || call.token().revision() >= createdAt(catalog, name));
  }

  /**
   * What to record once the call has been carried out. Ask before it is. The receipt holds the
   * call's digest, unless a switch puts its change there.
   */
  public static CatalogRecord.Called receipt(Catalog catalog, Call.Guarded<?> call) {
    return new CatalogRecord.Called(
        key(catalog, call),
        Stream.concat(subjects(catalog, call.call()).changes().stream(), usedBy(call.call()))
            .toList(),
        digest(catalog, call),
        Receipts.family(Call.collectionOf(call)));
  }

  /** The change that a call saved, if it {@link #isRepeat}. */
  public static Call.Saved savedBy(Catalog catalog, Call.Guarded<?> call) {
    return new Call.Saved(find(catalog, call).orElseThrow().change(), true);
  }

  /** The key of a switch belongs to its collection, as that of a write does. */
  private static long key(Catalog catalog, Call.Guarded<?> call) {
    return call.call() instanceof Call.Switch it
        ? Receipts.key(idOf(catalog, it), text(it, call.key()))
        : keyOf(Call.collectionOf(call), call.key());
  }

  private static Optional<Receipt> find(Catalog catalog, Call.Guarded<?> call) {
    return call.call() instanceof Call.Switch it
        ? catalog.receipts().find(idOf(catalog, it), text(it, call.key()))
        : catalog.receipts().find(key(catalog, call));
  }

  private static String text(Call.Switch call, String key) {
    return switch (call) {
      case Call.Publish publish -> "call " + publish.draft() + " " + key;
      case Call.Rollback back -> "call to " + back.checkpoint() + " " + key;
    };
  }

  /** That of any other call belongs to the name, so that it outlives a drop. */
  public static long keyOf(String collection, String key) {
    return Receipts.key(0, "call\n" + collection + "\n" + key);
  }

  /** The repeat of a drop must be known when another collection has the name. */
  private static long digest(Catalog catalog, Call.Guarded<?> call) {
    long id =
        call.call() instanceof Call.About about && !(about instanceof Call.Drop)
            ? idOf(catalog, about)
            : 0;
    return (call.digest() + id) & Long.MAX_VALUE;
  }

  private static long idOf(Catalog catalog, Call.About call) {
    return catalog.collection(call.collection()).map(state -> state.spec().id()).orElse(0L);
  }

  private static Subjects subjects(Catalog catalog, Call<?> call) {
    return switch (call) {
      case Call.Create create when catalog.collection(create.spec().name()).isPresent() ->
          only(settings(create.spec().name()));
      case Call.Create create ->
          new Subjects(settings(create.spec().name()), both(create.spec().name()));
      case Call.Drop drop ->
          new Subjects(
              List.of(existence(drop.collection()), use(drop.collection())),
              both(drop.collection()));
      case Call.CompactAll compact -> new Subjects(existence(compact.collection()), List.of());
      case Call.CreateDraft create ->
          new Subjects(
              List.of(
                  // A node may have refused a twin's layout, unfenced (DraftAgainTest).
                  create.layout() == null
                      ? existence(create.collection())
                      : settings(create.collection()),
                  settings(create.draft())),
              catalog.collection(create.draft()).isPresent() ? List.of() : both(create.draft()));
      case Call.Publish publish ->
          new Subjects(
              List.of(settings(publish.collection()), existence(publish.draft())),
              List.of(
                  settings(publish.collection()),
                  existence(publish.draft()),
                  settings(publish.draft())));
      case Call.Rollback back ->
          new Subjects(
              List.of(
                  settings(back.collection()), checkpoint(back.collection(), back.checkpoint())),
              List.of(settings(back.collection())));
      case Call.SetCheckpoint set -> {
        String checkpoint = checkpoint(set.collection(), set.name());
        yield new Subjects(List.of(existence(set.collection()), checkpoint), List.of(checkpoint));
      }
      case Call.About other -> only(settings(other.collection()));
      case Call.Drain drain -> only("node " + drain.node());
      case Call.Forget forget -> only("node " + forget.node());
      case Call.ForgetCell forget -> only("cell " + forget.cell());
      default -> throw new IllegalArgumentException(call + " changes nothing that needs a token");
    };
  }

  private static Subjects only(String subject) {
    return new Subjects(subject, List.of(subject));
  }

  private static List<String> both(String collection) {
    return List.of(existence(collection), settings(collection));
  }

  private static String checkpoint(String collection, String name) {
    return "checkpoint " + name + " of " + collection;
  }

  /** Whoever changes a collection or its draft still wants it, so an earlier drop is late. */
  private static Stream<String> usedBy(Call<?> call) {
    String name =
        call instanceof Call.CreateDraft create ? create.draft() : Call.collectionOf(call);
    return Stream.of(name, DraftName.owner(name))
        .filter(each -> !each.isEmpty())
        .distinct()
        .map(SubjectNames::use);
  }

  /** The change that saved a write, if one did. If not, it throws unless the write may be saved. */
  public static Optional<Call.Saved> earlier(
      Catalog catalog, CollectionSpec spec, Call.Write write) {
    Receipt receipt = unlessLost(spec, catalog.receipts().find(spec.id(), text(write)));
    if (receipt == null) {
      requireAwaited(catalog, spec.id(), spec.name(), write);
      if (write.token() != null) {
        check(catalog, spec.name(), write, write.token());
        catalog.receipts().requireRoom(spec.name(), 1, catalog.collections().size());
      }
      if (write.source() != null) {
        Sources.check(catalog.collection(spec.name()).orElseThrow(), write.source());
      }
      return Optional.empty();
    }
    if (write.token() != null && mayBeNew(write, write.token(), receipt)) {
      requireUnexpired(catalog, receipt, write.token());
    }

    if (!RecreatedCollections.isOfBody(receipt.digest(), write.digest())) {
      throw conflict(ANOTHER_BODY, receipt.change());
    }
    // The repeat of a withdrawn seal got 200, and was never served. Saved again, a late twin would
    // undo the withdrawal (RefusedFilesTest).
    if (spec.opaque()
        && unlessLost(spec, catalog.receipts().find(spec.id(), withdrawn(receipt.change())))
            != null) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "this was saved as change %d, which has been withdrawn; send it with a new Idempotency-Key, and upload any files again"
              .formatted(receipt.change()));
    }
    return Optional.of(new Call.Saved(receipt.change(), true));
  }

  /** A numbered key is never used again, and a node's repeat of a request is no new call. */
  private static boolean mayBeNew(Call.Write write, WriteToken token, Receipt receipt) {
    return NumberedKey.parse(write.key()) == null
        && !RecreatedCollections.isOfRequest(receipt.digest(), write.digest(), token);
  }

  /**
   * An outage keeps a receipt past the time after which its key may be used for a new call. Taken
   * for a repeat, that call would be acknowledged and ignored. Only a caller's token from before
   * the receipt shows that it is none ({@code EpochsTest}).
   */
  private static void requireUnexpired(Catalog catalog, Receipt receipt, WriteToken token) {
    OptionalInt age = catalog.receipts().ageOf(receipt);
    boolean beganBefore =
        age.isPresent()
            && !token.lent()
            && !token.equals(WriteToken.NONE)
            && catalog.revisions().pastBreaks(token).epoch()
                <= catalog.uploadEpoch() - age.getAsInt();
    if (!beganBefore && catalog.receipts().hasOutlasted(receipt)) {
      throw new TidemarkException(
          ErrorCode.FORGOTTEN,
          "a call with this Idempotency-Key has taken effect, too long ago to tell whether this is its repeat. If this is a new call, send it with another key");
    }
  }

  private static void requireAwaited(Catalog catalog, long id, String name, Call.Write write) {
    NumberedKey key = NumberedKey.parse(write.key());
    Predicate<NumberedKey> dropped = numbered -> catalog.receipts().mayHaveDropped(id, numbered);
    // Its twin may have come with another access token, so both floors count.
    if (key != null && (dropped.test(key) || dropped.test(key.within(name)))) {
      throw new TidemarkException(
          ErrorCode.FORGOTTEN,
          "a later write of this writer has said that this one was over, so the cluster no longer knows whether it was saved; was the writer's process cloned?");
    }
  }

  /**
   * The change that an earlier attempt of this call saved, if one did. If not, it throws unless all
   * its writes and files are new.
   */
  public static Optional<Call.Saved> earlier(
      Catalog catalog, CollectionSpec spec, Call.Submit call) {
    requireSame(spec, call.collectionId());
    List<Optional<Call.Saved>> writes =
        call.writes().stream().map(write -> earlier(catalog, spec, write)).toList();
    Optional<Call.Saved> any = writes.stream().flatMap(Optional::stream).findFirst();
    if (any.isPresent()) {
      if (!writes.stream().allMatch(any::equals)) {
        throw conflict("one of these writes was submitted already", any.get().change());
      }
      return any;
    }
    for (long file : fileKeys(call)) {
      Receipt receipt = unlessLost(spec, catalog.receipts().find(file));
      if (receipt != null && writes.isEmpty()) {
        return Optional.of(new Call.Saved(receipt.change(), true));
      } else if (receipt != null) {
        throw conflict("one of these files was submitted already", receipt.change());
      }
    }
    if (call.edition() != spec.edition()) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          spec.name()
              + " was published or rolled back since these objects were built; fetch the build rules and build again");
    }
    // A catalog that has gone on without the end of its log may have lost a field.
    if (call.layout() != null && !call.layout().suits(spec)) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          spec.name()
              + " no longer has the fields that these objects were built for; fetch the build rules and build again");
    }
    return Optional.empty();
  }

  /**
   * A backup may have the receipt of a change that its copy of the collection lacks. A repeat must
   * then save it again, and not be told that it has been ({@code BackupTest}).
   */
  private static @Nullable Receipt unlessLost(CollectionSpec spec, Optional<Receipt> found) {
    return found.filter(it -> !spec.hasLost(it.change())).orElse(null);
  }

  /** Refuses objects that were built for an earlier collection of this name. */
  public static void requireSame(CollectionSpec spec, long collectionId) {
    if (spec.id() != collectionId) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "collection "
              + spec.name()
              + " was dropped and created again since these objects were built");
    }
  }

  /** The record that saves a change for which there was nothing {@link #earlier}. */
  public static CatalogRecord.Saved saved(CollectionSpec spec, Call.Submit call) {
    List<CatalogRecord.Write> writes =
        call.writes().stream().map(write -> recorded(spec, write)).toList();
    if (call.change() instanceof Change.Withdraw(long seal)) {
      List<Long> mark = List.of(Receipts.key(spec.id(), withdrawn(seal)));
      return new CatalogRecord.Saved(
          spec.name(), call.change(), mark, 0, writes, Sources.of(call.writes()), null);
    }
    return new CatalogRecord.Saved(
        spec.name(),
        call.change(),
        fileKeys(call),
        FileReceipts.DIGEST,
        writes,
        Sources.of(call.writes()),
        (call.external() && call.change() instanceof Change.Compact) ? true : null);
  }

  /** The same for a small write. */
  public static CatalogRecord.Appended appended(CollectionSpec spec, Call.Append call) {
    Call.Write write = call.write();
    return new CatalogRecord.Appended(
        spec.name(),
        call.lines(),
        0,
        recorded(spec, write),
        write.source() == null ? Map.of() : Sources.of(List.of(write)));
  }

  private static CatalogRecord.Write recorded(CollectionSpec spec, Call.Write write) {
    NumberedKey numbered = NumberedKey.parse(write.key());
    boolean scoped = numbered != null && write.token() != null && write.token().scoped();
    return new CatalogRecord.Write(
        Receipts.key(spec.id(), text(write)), stamp(write), numbered, scoped ? true : null);
  }

  /** The text of a withdrawal's second receipt, which outlasts that of its seal. */
  private static String withdrawn(long seal) {
    return "withdrawn " + seal;
  }

  private static String text(Call.Write write) {
    return "key " + write.key();
  }

  private static long stamp(Call.Write write) {
    return write.token() == null
        ? write.digest()
        : RecreatedCollections.stamp(write.digest(), write.token());
  }

  /**
   * Every file gets a receipt, so that none can be committed again after it has been compacted away
   * and deleted. By the time the receipt goes, its upload epoch is over.
   */
  private static List<Long> fileKeys(Call.Submit call) {
    return call.change().objects().stream()
        .filter(object -> !object.inLog())
        .map(StoredObject::file)
        .distinct()
        .map(file -> FileReceipts.key(call.collectionId(), file))
        .toList();
  }

  /** Tokens below this revision are from before the collection was created. */
  static long createdAt(Catalog catalog, String collection) {
    return catalog.revisions().of(existence(collection));
  }

  private static void check(
      Catalog catalog, String collection, Call.Write write, WriteToken token) {
    try {
      check(catalog, token, collection, write.key(), List.of(existence(collection)));
    } catch (TidemarkException why) {
      throw RecreatedCollections.refusal(
          catalog, collection, token, write.digest(), id -> stampIn(catalog, id, write), why);
    }
  }

  private static Optional<Long> stampIn(Catalog catalog, long id, Call.Write write) {
    return catalog.receipts().find(id, text(write)).map(Receipt::digest);
  }

  /**
   * Refuses a request that saved its write in a collection that has been dropped since. Told only
   * that there is none, its node would save it again in the name's next cell ({@code
   * MovedNameTest}).
   */
  public static void requireUnsaved(Catalog catalog, String collection, Call.Write write) {
    if (write.token() != null
        && catalog.directory().cells().isPresent()
        && catalog.collection(collection).isEmpty()) {
      RecreatedCollections.requireUnsaved(
          catalog, collection, write.token(), write.digest(), id -> stampIn(catalog, id, write));
    }
  }

  private static void check(
      Catalog catalog, WriteToken borne, String collection, String key, List<String> guards) {
    WriteToken now = catalog.token();
    if (borne.equals(WriteToken.NONE)) {
      throw TidemarkException.withToken(
          ErrorCode.STALE_TOKEN, "send the call again with this write token", now);
    }
    WriteToken token = catalog.revisions().pastBreaks(borne);
    boolean beganElsewhere = NameGuards.arrivedAt(catalog, collection) > token.revision();
    // Only the cell that gave a token knows whether an attempt with it took effect. A node lends
    // only tokens of the cell that it calls.
    if (!token.lent() && (beganElsewhere || token.cell() != now.cell())) {
      throw TidemarkException.withToken(
          ErrorCode.EXPIRED_TOKEN, "the call may have taken effect in another cell", now);
    }

    // A token from the future was given out by another cluster, or by a forgotten cell.
    if (token.epoch() < catalog.uploadFloor()
        || token.epoch() > now.epoch()
        || token.revision() > now.revision()) {
      throw TidemarkException.withToken(
          ErrorCode.EXPIRED_TOKEN,
          "the call may have waited too long to be carried out: send it again",
          now);
    }
    if (Fences.stopAny(catalog, collection, key, token)) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "this Idempotency-Key has been fenced; send the call with another, or with a write token");
    }
    // It comes first, since a node renews a token that is stale for any other cause.
    long firstGood = Fences.firstGood(catalog, collection, key, token);
    if (firstGood > token.revision()) {
      throw TidemarkException.withToken(
          ErrorCode.FENCED,
          "the attempts with this key have been fenced",
          new WriteToken(token.epoch(), firstGood, now.cell()));
    }

    if (beganElsewhere) {
      throw stale(catalog, token, collection + " has come to this cell since this call began");
    }
    for (String subject : guards) {
      if (catalog.revisions().of(subject) > token.revision()) {
        throw stale(catalog, token, subject + " has changed since this call began");
      }
    }
  }

  /** The epoch stays, as it bounds how long ago the call's first attempt can have been sent. */
  public static TidemarkException stale(Catalog catalog, WriteToken token, String why) {
    WriteToken now = catalog.token();
    return TidemarkException.withToken(
        ErrorCode.STALE_TOKEN, why, new WriteToken(token.epoch(), now.revision(), now.cell()));
  }

  private static TidemarkException conflict(String what, long change) {
    return new TidemarkException(ErrorCode.CONFLICT, what + ", as change " + change);
  }
}
