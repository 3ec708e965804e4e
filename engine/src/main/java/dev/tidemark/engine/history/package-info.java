/** What the writes of one id come to. Nodes, compactions and drafts all use these rules. */
package dev.tidemark.engine.history;
