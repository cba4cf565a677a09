// The values that callers pass in. JavaScript and `any` get past the types, so each is checked before it is used.
import { invalid } from "./error.js";

/** A key or a value. A string stands for its UTF-8. */
export type Bytes = string | Uint8Array;

/** A whole number of 64 bits. A `number` must be a safe integer. */
export type Amount = number | bigint;

/** The keys that have the prefix, from `start` up to but not including `end`. */
export interface Range {
  prefix?: Bytes;
  start?: Bytes;
  end?: Bytes;
}

export const rangeOptions = ["prefix", "start", "end"];

export function checkText(what: string, text: unknown): string {
  if (typeof text !== "string") throw invalid(`the ${what} is of type ${typeof text}`);
  // UTF-8 has one spelling for all lone surrogates, so two IDs or keys would become one.
  if (!text.isWellFormed()) throw invalid(`the ${what} has half of a surrogate pair`);
  return text;
}

export function checkAmount(what: string, amount: unknown, fit = (n: bigint) => BigInt.asIntN(64, n)): bigint {
  const whole = typeof amount === "number" && Number.isSafeInteger(amount) ? BigInt(amount) : amount;
  if (typeof whole === "bigint" && fit(whole) === whole) return whole;
  throw invalid(`the ${what} ${String(amount)} is neither a safe integer nor a bigint of 64 bits`);
}

/** Keeps a later change of the caller's buffer out of a request. */
export function copyOf(bytes: Bytes): Bytes {
  return bytes instanceof Uint8Array ? Buffer.from(bytes) : bytes;
}

export function toBuffer(what: string, bytes: Bytes): Buffer {
  return Buffer.from(bytes instanceof Uint8Array ? bytes : checkText(what, bytes));
}

function isOptions(value: unknown): value is object {
  return Object.prototype.toString.call(value) === "[object Object]";
}

/** `copyOf` for options, of which the named ones may be inherited. Anything else stays as it is, for `checkOptions` to refuse. */
export function copyOfOptions<T>(options: T, names: readonly string[]): T {
  if (!isOptions(options)) return options;
  const copy = { ...options };
  for (const name of names) if (name in options) Reflect.set(copy, name, Reflect.get(options, name));
  return copy;
}

/** An option that is misspelt, unset or not in an object must not pass for one that was left out, since that may widen the call. */
export function checkOptions<T>(of: string, given: T, names: readonly string[], mayBeUnset: readonly string[] = []): T {
  const options = copyOfOptions(given, [...names, ...mayBeUnset]);
  if (!isOptions(options)) throw invalid(`the options of ${of} must be an object with ${[...names, ...mayBeUnset].join(", ")}`);
  for (const [name, value] of Object.entries(options)) {
    if (mayBeUnset.includes(name)) continue;
    if (!names.includes(name)) throw invalid(`${of} has no option ${JSON.stringify(name)}`);
    if (value === undefined || value === null) throw invalid(`the option ${name} of ${of} is ${String(value)}`);
  }
  return options;
}
