package dev.tidemark.store;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Optional;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.auth.StsWebIdentityTokenFileCredentialsProvider;

/**
 * Configures the SDK. Its default chains for credentials, region and defaults mode can each end at
 * the instance metadata address, so all three are spelled out here.
 */
final class S3Clients {
  /** How many idle connections the JDK keeps to one server. Its default of 5 is too few. */
  private static final String IDLE_CONNECTIONS = "http.maxConnections";

  /** What a request wants to have run whenever bytes of its reply arrive. */
  static final ExecutionAttribute<Runnable> ON_READ = new ExecutionAttribute<>("TidemarkOnRead");

  private S3Clients() {}

  static S3Client create(S3Location location) {
    System.getProperties().putIfAbsent(IDLE_CONNECTIONS, "256");
    if (location.credentials() != S3Location.Credentials.INSTANCE) {
      // A profile that assumes a role makes a client of its own, with the default chains.
      System.getProperties()
          .putIfAbsent(SdkSystemSetting.AWS_EC2_METADATA_DISABLED.property(), "true");
    }
    S3ClientBuilder builder =
        S3Client.builder()
            .defaultsMode(DefaultsMode.STANDARD)
            .region(region(location))
            .credentialsProvider(new DetachedCredentials(credentials(location)))
            .httpClient(new PatientWithListings())
            // The Hedger retries. Its attempts times the SDK's would swamp a store that struggles.
            .overrideConfiguration(
                all ->
                    all.retryStrategy(AwsRetryStrategy.doNotRetry())
                        .addExecutionInterceptor(new ReadWatcher()))
            // Older servers refuse a batch of deletes that has no Content-MD5.
            .addPlugin(LegacyMd5Plugin.create())
            // Uploads carry a checksum in a header, and ObjectStore verifies every read.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
    if (location.endpoint() != null) {
      builder.endpointOverride(location.endpoint()).forcePathStyle(true);
    }
    initialiseSigner();
    return builder.build();
  }

  /**
   * Signs one upload that is never sent. A class of the signer takes a shared lock while it is
   * initialised, and virtual threads that wait for a class keep their carriers. So a first burst of
   * uploads could leave no carrier for the lock's next owner, and stop every virtual thread for
   * good (S3FailureTest.aStoreThatSaysSlowDownGetsFewerRequestsAndNotMore).
   */
  private static void initialiseSigner() {
    SdkHttpRequest upload =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.PUT)
            .protocol("http")
            .host("localhost")
            .putHeader("Content-Length", "1")
            .build();
    var _ =
        AwsV4HttpSigner.create()
            .sign(
                signing ->
                    signing
                        .identity(AwsBasicCredentials.create("nobody", "nothing"))
                        .request(upload)
                        .payload(ContentStreamProvider.fromUtf8String("x"))
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, Region.US_EAST_1.id())
                        .putProperty(AwsV4HttpSigner.CHUNK_ENCODING_ENABLED, true));
  }

  private static UrlConnectionHttpClient.Builder http() {
    return UrlConnectionHttpClient.builder()
        .connectionTimeout(Duration.ofSeconds(3))
        .socketTimeout(Duration.ofSeconds(20));
  }

  /**
   * A listing is silent while the server steps over delete markers, and a retry starts afresh. Held
   * to a read's limit, listings of 25 s kept restarted coordinators closed for good.
   */
  private static final class PatientWithListings implements SdkHttpClient {
    private final SdkHttpClient listings = http().socketTimeout(Duration.ofMinutes(1)).build();
    private final SdkHttpClient others = http().build();

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
      boolean lists = request.httpRequest().firstMatchingRawQueryParameter("list-type").isPresent();
      return (lists ? listings : others).prepareRequest(request);
    }

    @Override
    public void close() {
      listings.close();
      others.close();
    }
  }

  private static final class ReadWatcher implements ExecutionInterceptor {
    @Override
    public Optional<InputStream> modifyHttpResponseContent(
        Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
      Runnable onRead = attributes.getAttribute(ON_READ);
      return context.responseBody().map(body -> onRead == null ? body : watched(body, onRead));
    }

    private static InputStream watched(InputStream body, Runnable onRead) {
      return new BulkStream(body) {
        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
          int read = source.read(buffer, offset, length);
          onRead.run();
          return read;
        }
      };
    }
  }

  private static Region region(S3Location location) {
    if (location.region() != null) {
      return Region.of(location.region());
    }
    try {
      return new AwsRegionProviderChain(
              new SystemSettingsRegionProvider(), new AwsProfileRegionProvider())
          .getRegion();
    } catch (SdkClientException e) {
      if (location.endpoint() != null) {
        return Region.US_EAST_1; // What servers without regions expect.
      }
      throw new IllegalArgumentException("give the bucket's region as ?region= or AWS_REGION", e);
    }
  }

  private static AwsCredentialsProvider webIdentity(S3Location location) {
    StsClient sts =
        StsClient.builder()
            .defaultsMode(DefaultsMode.STANDARD)
            .region(region(location))
            .credentialsProvider(AnonymousCredentialsProvider.create())
            .httpClientBuilder(http())
            .build();
    return StsWebIdentityTokenFileCredentialsProvider.builder().stsClient(sts).build();
  }

  private static AwsCredentialsProvider credentials(S3Location location) {
    return switch (location.credentials()) {
      case LOCAL -> local(location);
      case INSTANCE -> InstanceProfileCredentialsProvider.create();
      case CONTAINER -> ContainerCredentialsProvider.create();
    };
  }

  /** Asks no service that the environment does not name. */
  private static AwsCredentialsProvider local(S3Location location) {
    var chain =
        AwsCredentialsProviderChain.builder()
            .addCredentialsProvider(SystemPropertyCredentialsProvider.create())
            .addCredentialsProvider(EnvironmentVariableCredentialsProvider.create())
            .addCredentialsProvider(
                isSet(SdkSystemSetting.AWS_WEB_IDENTITY_TOKEN_FILE)
                    ? webIdentity(location)
                    : ProfileCredentialsProvider.create());
    if (isSet(SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_FULL_URI)
        || isSet(SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_RELATIVE_URI)) {
      chain.addCredentialsProvider(ContainerCredentialsProvider.create());
    }
    return chain.build();
  }

  private static boolean isSet(SdkSystemSetting setting) {
    return setting.getStringValue().isPresent();
  }
}
