package dev.tidemark.known;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Judges a test that is marked with {@link KnownBug}. */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    judge(context.getRequiredTestMethod().getAnnotation(KnownBug.class), test::proceed);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, call, context);
  }

  static void judge(KnownBug bug, Executable test) throws Throwable {
    try {
      test.execute();
    } catch (Exception | AssertionError failure) {
      if (Pattern.compile(bug.fails(), Pattern.DOTALL).matcher(failure.toString()).find()) {
        throw new TestAbortedException("known issue " + bug.id(), failure);
      }
      throw failure;
    }
    if (!bug.race()) {
      String stated = "README.md" + (bug.limit().isEmpty() ? "" : " and docs/" + bug.limit());
      Assertions.fail(bug.id() + " no longer shows: remove @KnownBug, and its line in " + stated);
    }
  }
}
