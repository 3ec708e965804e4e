package dev.tidemark.engine.process;

import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** An engine refused a call, or ended before it answered. */
public final class EngineException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Whose fault it is. */
  public enum Kind {
    /** The caller's: JSON-RPC's "invalid params". */
    BAD_INPUT,
    /** Its reply was longer than a node takes. */
    TOO_LARGE,
    /** The engine's, which goes on running. */
    FAILED,
    /** The process is gone, with all that it held. */
    ENDED
  }

  /** How the process ended, for a call that it had then. */
  enum End {
    /** By somebody's signal, or by its node for a cause that is none of its calls. */
    KILLED,
    /** By its node, since it hung or outgrew its memory. */
    OVERRAN,
    CRASHED
  }

  private final Kind kind;
  private final @Nullable End whileOpen;

  EngineException(Kind kind, String message) {
    this(kind, message, null);
  }

  EngineException(Kind kind, String message, @Nullable End whileOpen) {
    super(message, null, false, false);
    this.kind = kind;
    this.whileOpen = whileOpen;
  }

  /** Whether the process had the call when it ended, and so may have ended of it. */
  public static boolean wasOpenAtTheEnd(Throwable failure) {
    return causeOf(failure) instanceof EngineException e && e.whileOpen != null;
  }

  /** The same, if the process ended by itself. */
  public static boolean wasOpenAtACrash(Throwable failure) {
    return causeOf(failure) instanceof EngineException e && e.whileOpen == End.CRASHED;
  }

  /** The same, if its node ended it for hanging or for its memory. */
  public static boolean wasOpenAtAnOverrun(Throwable failure) {
    return causeOf(failure) instanceof EngineException e && e.whileOpen == End.OVERRAN;
  }

  /** The kind of a call's failure, as a future gives it. */
  public static Kind kindOf(Throwable failure) {
    return causeOf(failure) instanceof EngineException e ? e.kind : Kind.FAILED;
  }

  private static @Nullable Throwable causeOf(Throwable failure) {
    return failure instanceof CompletionException ? failure.getCause() : failure;
  }
}
