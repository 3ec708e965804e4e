package dev.tidemark.core.keeper;

import java.util.ArrayList;
import java.util.List;

/** One holder's references to its objects. */
final class Claim {
  final List<Resident> objects = new ArrayList<>();
  final Runnable whenLoaded;
  Role role;

  /** How many of its objects are not loaded yet. */
  int missing;

  Claim(Role role, Runnable whenLoaded) {
    this.role = role;
    this.whenLoaded = whenLoaded;
  }
}
