package dev.tidemark.client;

import dev.tidemark.model.TidemarkException;
import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * An attempt that did not answer its call. A slow call's setbacks say where its time went.
 *
 * @param failure null if the node had not replied when the attempt was called off
 */
public record Setback(URI node, Duration took, @Nullable TidemarkException failure) {}
