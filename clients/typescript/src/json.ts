/** A string, or a number with its fraction and exponent. */
const LITERAL = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
const LONG_DIGITS = /(?<![\d.])\d{16}/;
const WHOLE = /^-?\d+$/;

/**
 * Like `JSON.parse`, which would round a whole number beyond 2^53. Here it becomes a `bigint`.
 * Node.js 20 shows a reviver no source text, so such a number passes through it as a marked string.
 */
export function parse(text: string): unknown {
  if (!LONG_DIGITS.test(text)) return JSON.parse(text);
  const mark = crypto.randomUUID();
  const marked = text.replace(LITERAL, (literal) =>
    WHOLE.test(literal) && !Number.isSafeInteger(Number(literal)) ? `"${mark}${literal}"` : literal,
  );
  return JSON.parse(marked, (_, value: unknown) =>
    typeof value === "string" && value.startsWith(mark) ? BigInt(value.slice(mark.length)) : value,
  );
}

/**
 * Like `JSON.stringify`, and it also writes a `bigint`. JSON has no NaN, Infinity or invalid date,
 * and `stringify` would quietly send null in their place, so `refusal` makes an error of each.
 * So it does of a value other than `undefined` that would be left out, since that may be a guard.
 */
export function stringify(value: unknown, refusal: (message: string) => Error): string {
  let mark: string | undefined;
  const text = JSON.stringify(value, function (this: Record<string, unknown>, key, each: unknown) {
    const given = this[key];
    if (typeof given === "bigint") return `${(mark ??= crypto.randomUUID())}${given}`;
    if (each === null && given instanceof Date) throw refusal(`${key} is an invalid date`);
    if (typeof each === "number" && !Number.isFinite(each)) throw refusal(`${key} is ${each}`);
    if (typeof each === "function" || typeof each === "symbol")
      throw refusal(`${key} is a ${typeof each}`);
    if (each === undefined && given !== undefined) throw refusal(`${key} has no JSON form`);
    return each;
  });
  return mark === undefined ? text : text.replace(new RegExp(`"${mark}(-?\\d+)"`, "g"), "$1");
}
