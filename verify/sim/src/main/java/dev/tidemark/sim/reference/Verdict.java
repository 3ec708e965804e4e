package dev.tidemark.sim.reference;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a trial came to.
 *
 * @param calls how often each kind of call had each reply, as in {@code Publish CONFLICT}
 * @param failure the calls that led to a reply that the model does not allow, or null
 */
public record Verdict(Map<String, Long> calls, @Nullable String failure) {}
