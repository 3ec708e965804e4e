/**
 * The way of a small write from the log to a search: lines go to the copies, and lengths to the
 * entries. It knows nothing of the planner's passes, and logs nothing.
 */
package dev.tidemark.core.planner.feed;
