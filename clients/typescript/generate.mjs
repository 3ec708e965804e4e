// @ts-check
// Writes src/schema.ts. OpenAPI has no word for a `bigint`, so the places of a `long` are named here.
import { writeFile } from "node:fs/promises";
import openapiTS, { astToString } from "openapi-typescript";
import ts from "typescript";

const { BigIntKeyword, BooleanKeyword, NumberKeyword, StringKeyword } = ts.SyntaxKind;

/** @param {ts.KeywordTypeSyntaxKind[]} kinds */
const longOr = (...kinds) =>
  /** @type {const} */ ([NumberKeyword, BigIntKeyword, ...kinds]).map((kind) =>
    ts.factory.createKeywordTypeNode(kind),
  );

/** @type {Record<string, ts.TypeNode[]>} */
const LONGS = {
  Value: longOr(StringKeyword, BooleanKeyword),
  Bound: [...longOr(StringKeyword), ts.factory.createLiteralTypeNode(ts.factory.createNull())],
  Position: longOr(),
};

const schema = await openapiTS(new URL("../api/openapi.yaml", import.meta.url), {
  defaultNonNullable: false,
  transform(_, { path }) {
    const types = LONGS[path?.replace("#/components/schemas/", "") ?? ""];
    return types && ts.factory.createUnionTypeNode(types);
  },
});
await writeFile(new URL("src/schema.ts", import.meta.url), astToString(schema));
