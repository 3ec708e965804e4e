package dev.tidemark.core.keeper;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One holder's references to its objects. */
final class ObjectClaim {
  final List<Resident> objects = new ArrayList<>();
  final Runnable whenLoaded;
  Purpose purpose;

  /** Whose it is, once it has been taken. */
  @Nullable Account account;

  /** How many of its objects are not loaded yet. */
  int missing;

  ObjectClaim(Purpose purpose, Runnable whenLoaded) {
    this.purpose = purpose;
    this.whenLoaded = whenLoaded;
  }

  boolean hasFailedLoad() {
    return objects.stream().anyMatch(each -> each.failures > 0 && !each.state.leaving());
  }
}
