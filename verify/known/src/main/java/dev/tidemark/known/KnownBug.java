package dev.tidemark.known;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behaviour, and fails because of an issue in the README, or of
 * a {@link #limit} that no rule can remove. It counts as skipped while it fails for that reason. It
 * fails the build if it fails for another, or passes.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** The bug's name in journal/bugs. */
  String id();

  /** A regular expression that is found in the message of the bug's failure. */
  String fails();

  /** Where the manual states it, as {@code api.md#late-calls}, if no fix is possible. */
  String limit() default "";

  /** Whether the bug shows only in some runs, so that a pass proves nothing. */
  boolean race() default false;
}
