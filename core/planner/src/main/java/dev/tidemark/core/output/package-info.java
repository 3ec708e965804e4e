/** Where the planner's decisions wait for the log. */
package dev.tidemark.core.output;
