/**
 * Builds segments and searches slices. {@link dev.tidemark.engine.Engine} owns the bytes of
 * objects. This package has the types that other engines and users' pipelines compile against.
 *
 * <p>The rules that are the same for every engine have a package for each job. Each may use this
 * one and those before it: {@code parallel}, {@code values}, {@code history}, {@code tail}, {@code
 * merge}, {@code build}, {@code replay}, {@code patch}, {@code buffer} and {@code search}. The
 * built-in engine is {@code flat}, and {@code process} runs one in another language.
 */
package dev.tidemark.engine;
