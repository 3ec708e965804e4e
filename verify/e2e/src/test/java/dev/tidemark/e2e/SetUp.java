package dev.tidemark.e2e;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks the calls that only prepare a test, which {@link Http} repeats while they are refused
 * retryably, as a busy cluster may do. All calls of {@code @BeforeAll} and {@code @BeforeEach}
 * methods are marked. Never mark a call whose first reply the test is about.
 */
public final class SetUp implements InvocationInterceptor {
  private static final ScopedValue<Boolean> UNDER_WAY = ScopedValue.newInstance();

  /** Marks the calls that this thread makes in {@code calls}. */
  static void run(Runnable calls) {
    ScopedValue.where(UNDER_WAY, true).run(calls);
  }

  static boolean isUnderWay() {
    return UNDER_WAY.isBound();
  }

  @Override
  public void interceptBeforeAllMethod(
      Invocation<@Nullable Void> setUp,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    ScopedValue.where(UNDER_WAY, true).call(setUp::proceed);
  }

  @Override
  public void interceptBeforeEachMethod(
      Invocation<@Nullable Void> setUp,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    interceptBeforeAllMethod(setUp, call, context);
  }
}
