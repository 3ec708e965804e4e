package dev.tidemark.store;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * {@code s3://bucket/prefix?endpoint=URL&region=NAME&credentials=SOURCE&kms_key=KEY}.
 *
 * @param prefix empty, or ending in a slash
 * @param kmsKey encrypts uploads by SSE-KMS, or null for the bucket's default
 */
record S3Location(
    String bucket,
    String prefix,
    @Nullable URI endpoint,
    @Nullable String region,
    Credentials credentials,
    @Nullable String kmsKey) {
  enum Credentials {
    /** The environment, a web identity or else a profile, and then a container's role. */
    LOCAL,
    /** The role of an EC2 instance, from its metadata service. */
    INSTANCE,
    /** The role of an ECS task or an EKS pod identity. */
    CONTAINER
  }

  static S3Location parse(String location) {
    URI uri = URI.create(location);
    if (!"s3".equals(uri.getScheme()) || uri.getAuthority() == null) {
      throw new IllegalArgumentException("a store is a directory or s3://bucket/prefix");
    }
    if (uri.getAuthority().contains("@") || uri.getAuthority().contains(":")) {
      throw new IllegalArgumentException(
          "give the S3 server as ?endpoint=URL, and its keys in the environment or a profile");
    }
    URI endpoint = null;
    String region = null;
    String kmsKey = null;
    Credentials credentials = Credentials.LOCAL;
    for (String option : uri.getQuery() == null ? new String[0] : uri.getQuery().split("&", -1)) {
      int equals = option.indexOf('=');
      String value = option.substring(equals + 1);
      switch (option.substring(0, Math.max(equals, 0))) {
        case "endpoint" -> endpoint = endpoint(value);
        case "region" -> region = value;
        case "kms_key" -> kmsKey = kmsKey(value);
        case "credentials" -> credentials = credentials(value);
        default ->
            throw new IllegalArgumentException(
                "the options of an S3 store are endpoint=, region=, credentials= and kms_key=");
      }
    }
    String path = uri.getPath().replaceAll("^/+|/+$", "");
    return new S3Location(
        uri.getAuthority(),
        path.isEmpty() ? "" : path + "/",
        endpoint,
        region,
        credentials,
        kmsKey);
  }

  private static URI endpoint(String value) {
    if (!value.matches("https?://.+")) {
      throw new IllegalArgumentException("an S3 endpoint starts with http:// or https://");
    }
    return URI.create(value);
  }

  private static String kmsKey(String value) {
    if (value.isBlank()) {
      throw new IllegalArgumentException("kms_key= is the id, ARN or alias of a KMS key");
    }
    return value;
  }

  private static Credentials credentials(String value) {
    return switch (value) {
      case "local" -> Credentials.LOCAL;
      case "instance" -> Credentials.INSTANCE;
      case "container" -> Credentials.CONTAINER;
      default -> throw new IllegalArgumentException("credentials= is local, instance or container");
    };
  }
}
