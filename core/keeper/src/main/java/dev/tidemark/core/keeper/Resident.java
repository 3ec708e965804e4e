package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One object's line in the ledger, from when it is first wanted until it has been freed. */
final class Resident {
  /**
   * An object goes down this list. A failed load goes back by way of {@link #RESTING}, and an
   * object that is wanted again while it leaves finishes leaving and then starts at the top.
   */
  enum State {
    /** Waiting for a turn in its lane, or for room. */
    QUEUED,
    /** Waiting to try again after a failed load. */
    RESTING,
    LOADING,
    LOADED,
    FREEING,
    /** Waiting to try again after a failed free. */
    FREE_FAILED,
    GONE;

    boolean charged() {
      return this == LOADING || this == LOADED || leaving();
    }

    boolean leaving() {
      return this == FREEING || this == FREE_FAILED;
    }
  }

  final CollectionSpec spec;
  final StoredObject object;

  /**
   * Where its bytes are counted: with its latest claim, as collections and drafts share objects.
   */
  Account account;

  /**
   * The accounts of all its claims but pages'. Each lacks it, has its trouble and hears of its
   * every change. With only one of them told, a collection that shared a load with its draft never
   * opened ({@code SharedObjectTest}).
   */
  List<Account> claimants = List.of();

  ReplicaReport.@Nullable Trouble trouble;

  /** Orders the objects by when they were first wanted. */
  final long serial;

  /** Its references. */
  final List<ObjectClaim> claims = new ArrayList<>(2);

  /** Whether this node built it, from patches. */
  boolean patched;

  /** Whether what the node built it from are lines of the tail. */
  boolean ofTail;

  State state = State.GONE;
  Purpose purpose = Purpose.SUPERSEDED;

  /** The attempt under way, exactly while it is {@link State#LOADING}. */
  @Nullable Load load;

  /** Failed loads in a row or, once it has loaded, failed frees. */
  int failures;

  long retryAtMs;
  final Progress progress = new Progress();

  Resident(CollectionSpec spec, StoredObject object, Account account, long serial) {
    this.serial = serial;
    this.spec = spec;
    this.object = object;
    this.account = account;
  }

  void tellAll() {
    account.changed.run();
    claimants.forEach(claimant -> claimant.changed.run());
  }

  Purpose strongestClaim() {
    Purpose strongest = Purpose.SUPERSEDED;
    for (ObjectClaim claim : claims) {
      strongest = claim.purpose.compareTo(strongest) < 0 ? claim.purpose : strongest;
    }
    return strongest;
  }
}
