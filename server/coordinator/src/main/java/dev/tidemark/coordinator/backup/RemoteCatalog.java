package dev.tidemark.coordinator.backup;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.group.MemberStatus;
import dev.tidemark.coordinator.group.Network;
import dev.tidemark.coordinator.group.Poller;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.planner.RestoreStep;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import dev.tidemark.wire.ArchiveEnd;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Method;
import dev.tidemark.wire.Wire;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reaches the leading coordinator from an operator's command, across failovers. */
public final class RemoteCatalog implements LiveCatalog {
  public static final int PART_BYTES = 4 << 20;

  /** Gives a part of a packed {@link CatalogImage}, which is taken when its first is asked for. */
  public static final Method<Place, Part> EXPORT = Method.of(11, Place.class, Part.class);

  /** Takes the parts of a packed {@link Import} in order. The whole is safe to repeat. */
  public static final Method<Part, Boolean> IMPORT = Method.of(12, Part.class, Boolean.class);

  /** Answers {@link #findsNotesOf}. */
  public static final Method<Long, Boolean> FIND_NOTES = Method.of(15, Long.class, Boolean.class);

  public static final Method<Call.HoldFiles, Boolean> HOLD =
      Method.of(25, Call.HoldFiles.class, Boolean.class);

  public static final Method<RestoreStep, RestoreStep.Progress> STEP =
      Method.of(90, RestoreStep.class, RestoreStep.Progress.class);

  /** Takes the parts of a packed {@link RestoreStep} that holds a collection. */
  public static final Method<Part, Boolean> LARGE_STEP = Method.of(91, Part.class, Boolean.class);

  public static final Method<Drop, Boolean> DROP = Method.of(97, Drop.class, Boolean.class);

  public static final Method<Call.ListDropped, Call.DroppedList> LIST_DROPPED =
      Method.of(120, Call.ListDropped.class, Call.DroppedList.class);

  public static final Method<Call.DiscardDropped, Boolean> DISCARD_DROPPED =
      Method.of(121, Call.DiscardDropped.class, Boolean.class);

  /** One attempt to drop a collection, as in {@link Call.Guarded}. */
  public record Drop(String collection, String key, WriteToken token) {}

  /** Where a part begins. Its caller draws a number for each transfer. */
  public record Place(long transfer, long offset) {}

  /** Up to {@link #PART_BYTES} of a transfer. */
  @SuppressWarnings("ArrayRecordComponent") // Parts are never compared.
  public record Part(Place at, byte[] bytes, boolean last) {}

  /** The arguments of {@link LiveCatalog#restore}. */
  public record Import(CatalogImage backup, long base, Source source) {}

  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);
  static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration LEADER_CHECK = Duration.ofSeconds(2);
  private static final Duration RETRY = Duration.ofMillis(100);

  private final Wire wire;
  private final Set<String> addresses;
  private final Set<Long> clusters = new HashSet<>();

  /** Any one member's address is enough, as it names the others. */
  public RemoteCatalog(Wire wire, List<String> addresses) {
    this.wire = wire;
    this.addresses = new LinkedHashSet<>(addresses);
  }

  @Override
  public CatalogImage image() {
    return Format.unpack(patiently(() -> download(leader())), CatalogImage.class);
  }

  private byte[] download(MemberStatus leader) {
    long transfer = ThreadLocalRandom.current().nextLong();
    var packed = new ByteArrayOutputStream();
    Part part;
    do {
      part = ask(leader, EXPORT, new Place(transfer, packed.size()));
      packed.writeBytes(part.bytes());
    } while (!part.last());
    return packed.toByteArray();
  }

  @Override
  public Coordinators coordinators() {
    MemberStatus leader = patiently(this::leader);
    return new Coordinators(leader.group(), Member.addresses(leader.roster()));
  }

  @Override
  public void hold(Call.HoldFiles files) {
    patiently(() -> ask(leader(), HOLD, files));
  }

  @Override
  public boolean findsNotesOf(long group) {
    return patiently(() -> ask(leader(), FIND_NOTES, group));
  }

  /** A leader of the release before refuses the question. Nothing is confirmed then. */
  @Override
  public List<ArchiveEnd> archiveEnds() {
    MemberStatus leader = patiently(this::leader);
    try {
      return ask(leader, ArchiveEnd.ASK, true).ends();
    } catch (TidemarkException _) {
      return List.of();
    }
  }

  @Override
  public void restore(CatalogImage backup, long base, Source source) {
    byte[] packed = Format.pack(new Import(backup, base, source));
    patiently(() -> upload(leader(), IMPORT, packed));
  }

  /** Answers {@link Call.ListDropped}. A leader of the release before keeps none. */
  public List<Call.DroppedList.Entry> dropped(@Nullable String collection) {
    try {
      return patiently(() -> ask(leader(), LIST_DROPPED, new Call.ListDropped(collection)))
          .entries();
    } catch (TidemarkException e) {
      if (e.code() != ErrorCode.METHOD_NOT_ALLOWED) {
        throw e;
      }
      return List.of();
    }
  }

  public void discardDropped(String collection, List<Long> ids) {
    patiently(() -> ask(leader(), DISCARD_DROPPED, new Call.DiscardDropped(collection, ids)));
  }

  void drop(Drop attempt) {
    patiently(() -> ask(leader(), DROP, attempt));
  }

  /** This cluster or another, if it is that one and has a leader that answers. */
  public Optional<RemoteCatalog> reach(Coordinators cluster) {
    if (cluster.group() == coordinators().group()) {
      return Optional.of(this);
    }
    try {
      return Optional.of(new RemoteCatalog(wire, cluster.addresses()))
          .filter(
              other -> !other.poll().isEmpty() && other.coordinators().group() == cluster.group());
    } catch (TidemarkException _) {
      return Optional.empty();
    }
  }

  RestoreStep.Progress take(RestoreStep step) {
    return patiently(() -> ask(leader(), STEP, step));
  }

  /** Takes a step that may be too large for a frame. */
  void upload(RestoreStep step, Duration patience) {
    byte[] packed = Format.pack(step);
    patiently(patience, () -> upload(leader(), LARGE_STEP, packed));
  }

  private boolean upload(MemberStatus leader, Method<Part, Boolean> method, byte[] packed) {
    long transfer = ThreadLocalRandom.current().nextLong();
    boolean taken = false;
    for (int offset = 0; !taken; offset += PART_BYTES) {
      int end = Math.min(packed.length, offset + PART_BYTES);
      byte[] bytes = Arrays.copyOfRange(packed, offset, end);
      taken =
          ask(leader, method, new Part(new Place(transfer, offset), bytes, end == packed.length));
    }
    return taken;
  }

  /** A leader that is paused or cut off closes no connection, so the others are asked meanwhile. */
  private <Q, R> R ask(MemberStatus leader, Method<Q, R> method, Q request) {
    CompletableFuture<R> answer =
        wire.call(leader.member().address(), method, request, CALL_TIMEOUT.toMillis());
    while (!endsSoon(answer)) {
      if (poll().stream().anyMatch(other -> hasReplaced(other, leader)) && !answer.isDone()) {
        throw new TidemarkException(ErrorCode.NOT_LEADER, "the leader has changed");
      }
    }
    return Failures.await(answer);
  }

  private static boolean endsSoon(CompletableFuture<?> answer) {
    return answer
        .handle((_, _) -> true)
        .completeOnTimeout(false, LEADER_CHECK.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private static boolean hasReplaced(MemberStatus other, MemberStatus leader) {
    return other.leading() && other.group() == leader.group() && other.term() > leader.term();
  }

  private <T> T patiently(Supplier<T> attempt) {
    return patiently(PATIENCE, attempt);
  }

  /** Patience counts from the first failure, or one slow attempt would leave none for a retry. */
  private <T> T patiently(Duration patience, Supplier<T> attempt) {
    long deadlineMs = Long.MAX_VALUE;
    while (true) {
      try {
        return attempt.get();
      } catch (TidemarkException e) {
        deadlineMs = Math.min(deadlineMs, wire.nowMs() + patience.toMillis());
        if (!e.code().retryable() || e.code() == ErrorCode.NO_ROOM || wire.nowMs() > deadlineMs) {
          throw e;
        }
        LockSupport.parkNanos(RETRY.toNanos());
      }
    }
  }

  private Collection<MemberStatus> poll() {
    return Poller.poll(Network.forCommand(wire), List.copyOf(addresses), List.of()).values();
  }

  private MemberStatus leader() {
    Collection<MemberStatus> standings = poll();
    if (standings.isEmpty()) {
      throw Poller.nobodyAnswers(addresses);
    }
    Set<Long> named =
        standings.stream()
            .map(MemberStatus::group)
            .filter(group -> group != Wire.NO_CLUSTER)
            .collect(Collectors.toSet());
    clusters.addAll(named);
    if (clusters.size() > 1) {
      throw new TidemarkException(
          ErrorCode.CONFLICT, "coordinators of more than one cluster answer at " + addresses);
    }
    standings.forEach(standing -> addresses.addAll(Member.addresses(standing.roster())));
    return standings.stream()
        .filter(MemberStatus::leading)
        .max(Comparator.comparingLong(MemberStatus::term))
        .orElseThrow(
            () ->
                new TidemarkException(
                    ErrorCode.UNAVAILABLE, "no coordinator leads at " + addresses));
  }
}
