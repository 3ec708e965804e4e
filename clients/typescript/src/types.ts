import type { components } from "./schema.js";

/** Every schema of the OpenAPI file, by name. */
export type Schemas = components["schemas"];

export type SearchRequest = Schemas["SearchRequest"];
export type MultiSearchRequest = Schemas["MultiSearchRequest"];
export type CreateRequest = Schemas["CreateRequest"];
export type CollectionStatus = Schemas["CollectionStatus"];
export type ErrorCode = Schemas["Error"]["error"]["code"];

/** A row's fields, without its id. A `long` beyond 2^53 is a `bigint`. */
export type Fields = Record<
  string,
  string | number | bigint | boolean | string[] | (number | bigint)[] | null | undefined
>;

/** A write is ignored unless its `_revision` is above the row's last, and the row passes `_if`. */
export type Guards = { _revision?: number | bigint; _if?: Schemas["Filter"][] };

/**
 * A row that replaces the whole earlier one, a patch in which null removes a field, or a delete.
 * With `_upsert`, a patch makes the row if there is none.
 */
export type Write<Row = Fields> =
  | ({ id: string } & Row & Pick<Guards, "_revision">)
  | ({ id: string; _patch: true; _upsert?: boolean } & Changes<Row> & Guards)
  | ({ id: string; _delete: true } & Guards);

type Changes<Row> = { [Name in keyof Row]?: Row[Name] | null };

export type Hit<Row = Fields> = Omit<Schemas["Hit"], "row"> & { row: Row };

export type SearchResponse<Row = Fields> = Omit<Schemas["SearchResponse"], "hits"> & {
  hits: Hit<Row>[];
};

export type MultiSearchResponse<Row = Fields> = Omit<Schemas["MultiSearchResponse"], "results"> & {
  results: SearchResponse<Row>[];
};
