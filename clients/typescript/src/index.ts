export { Tidemark } from "./client.js";
export { TidemarkError, type Options } from "./transport.js";
export type * from "./types.js";
