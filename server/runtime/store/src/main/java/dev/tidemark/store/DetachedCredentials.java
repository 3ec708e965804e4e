package dev.tidemark.store;

import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.utils.IoUtils;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/**
 * Looks credentials up on a thread that belongs to no request. The SDK refreshes them on the thread
 * of whichever request finds them due, which makes that request slow, so it loses to its hedge and
 * is interrupted. The refresh would end with it, time after time, until the credentials expired
 * (S3FailureTest.aRefreshOfCredentialsOutlivesTheAttemptThatBeganIt).
 */
final class DetachedCredentials implements AwsCredentialsProvider, SdkAutoCloseable {
  private final AwsCredentialsProvider source;

  DetachedCredentials(AwsCredentialsProvider source) {
    this.source = source;
  }

  @Override
  public AwsCredentials resolveCredentials() {
    try {
      return lookUp().get();
    } catch (InterruptedException e) {
      IOException cause = Interruptible.interrupted(e);
      throw SdkClientException.create("interrupted while waiting for credentials", cause);
    } catch (ExecutionException e) {
      throw SdkClientException.create(e.getMessage(), e.getCause());
    }
  }

  /** One look-up for each caller, so that a slow refresh holds up only the one that began it. */
  private Future<AwsCredentials> lookUp() {
    var task = new FutureTask<>(source::resolveCredentials);
    Thread.startVirtualThread(task);
    return task;
  }

  @Override
  public void close() {
    IoUtils.closeIfCloseable(source, null);
  }
}
