/** Whether a call is new, a repeat or too late. */
package dev.tidemark.core.catalog.calls;
