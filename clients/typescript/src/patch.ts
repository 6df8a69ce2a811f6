// JSON Patch (RFC 6902) on the text of a value, so that numbers keep their digits. test/interfaces compares it with Go's.
import { QGraphError } from "./errors.js";
import { encodeJson, tokenPattern } from "./json.js";
import { limits, quote } from "./keyspace.js";
import { type GraphObject, newNotFoundError } from "./object.js";

/** One operation of a JSON Patch. `path` and `from` are JSON Pointers, such as "/stops/0/city". */
export type PatchOperation =
  | { op: "add" | "replace" | "test"; path: string; value: unknown }
  | { op: "move" | "copy"; path: string; from: string }
  | { op: "remove"; path: string };

interface ParsedOperation {
  kind: string;
  path: string;
  from: string;
  valueText: string;
}

/** An editable JSON value. A container is split into its children when an edit first enters it. */
class JsonNode {
  /** By name, with the name's text, in an object. */
  #members?: Map<string, [quotedName: string, JsonNode]>;
  #elements?: JsonNode[];

  /** text is well formed, and has no surrounding white space. */
  constructor(readonly text: string) {}

  *#splitItems(): Generator<string> {
    let [depth, start] = [0, 0];
    for (const { 0: token, index } of this.text.slice(0, -1).matchAll(tokenPattern)) {
      if (index === 0) continue;
      if (depth === 0) start = index;
      depth += token === "[" || token === "{" ? 1 : token === "]" || token === "}" ? -1 : 0;
      if (depth === 0) yield this.text.slice(start, index + token.length);
    }
  }

  getElements(): JsonNode[] {
    if (this.text[0] !== "[") throw new Error(`${this.text.slice(0, 100)} is no object or array`);
    return (this.#elements ??= Array.from(this.#splitItems(), (text) => new JsonNode(text)));
  }

  /** Returns undefined unless this is an object. */
  getMembers(): Map<string, [quotedName: string, JsonNode]> | undefined {
    if (this.#members || this.text[0] !== "{") return this.#members;
    const items = this.#splitItems();
    this.#members = new Map();
    for (const quotedName of items) {
      const name = JSON.parse(quotedName) as string;
      if (this.#members.has(name)) throw new Error(`an object has two members named ${quote(name)}`);
      this.#members.set(name, [quotedName, new JsonNode(items.next().value!)]);
    }
    return this.#members;
  }

  #parseIndex(token: string, maxIndex: number): number {
    if (/^(0|[1-9]\d*)$/.test(token) && Number(token) <= maxIndex) return Number(token);
    throw new Error(`an array of length ${this.getElements().length} has no index ${quote(token)}`);
  }

  findChild(token: string): JsonNode {
    const members = this.getMembers();
    if (!members) return this.getElements()[this.#parseIndex(token, this.getElements().length - 1)]!;
    if (!members.has(token)) throw new Error(`member ${quote(token)} is absent`);
    return members.get(token)![1];
  }

  /** Inserts an element, or sets a member. */
  addChild(token: string, child: JsonNode): void {
    const members = this.getMembers();
    if (members) return void members.set(token, [members.get(token)?.[0] ?? JSON.stringify(token), child]);
    const elements = this.getElements();
    elements.splice(token === "-" ? elements.length : this.#parseIndex(token, elements.length), 0, child);
  }

  replaceChild(token: string, child: JsonNode): void {
    this.findChild(token);
    if (this.#elements) this.#elements[Number(token)] = child;
    else this.addChild(token, child);
  }

  removeChild(token: string): JsonNode {
    const child = this.findChild(token);
    this.#elements?.splice(Number(token), 1);
    this.#members?.delete(token);
    return child;
  }

  /** Compares numbers by their exact values, and objects whatever the order of their members. */
  equals(other: JsonNode): boolean {
    if (/^[-\d]/.test(this.text) && /^[-\d]/.test(other.text)) return normalizeNumber(this.text) === normalizeNumber(other.text);
    if (this.text[0] !== other.text[0]) return false;
    if (this.text[0] === "[") {
      const [elements, others] = [this.getElements(), other.getElements()];
      return elements.length === others.length && elements.every((element, index) => element.equals(others[index]!));
    }
    const [members, others] = [this.getMembers(), other.getMembers()];
    if (!members || !others) return JSON.parse(this.text) === JSON.parse(other.text);
    return members.size === others.size && [...others].every(([name, [, member]]) => members.get(name)?.[1].equals(member));
  }

  encode(): string {
    if (this.#members) return `{${Array.from(this.#members.values(), ([name, member]) => `${name}:${member.encode()}`).join(",")}}`;
    return this.#elements ? `[${this.#elements.map((element) => element.encode()).join(",")}]` : this.text;
  }
}

/** Returns one text for all spellings of a number. */
function normalizeNumber(text: string): string {
  const [, sign, whole, fraction = "", exponent = "0"] = /^(-?)(\d+)(?:\.(\d+))?(?:e(.+))?$/i.exec(text)!;
  const digits = (whole! + fraction).replace(/^0+/, "");
  let length = digits.length;
  while (digits[length - 1] === "0") length--;
  return length === 0 ? "0" : `${sign}${digits.slice(0, length)}e${BigInt(exponent) + BigInt(digits.length - length - fraction.length)}`;
}

function parseNode(text: string): JsonNode {
  JSON.parse(text); // throws the SyntaxError
  return new JsonNode(text.trim());
}

function parseOperation(operation: JsonNode): ParsedOperation {
  if (!operation.getMembers()) throw new Error("the operation is no object");
  const getString = (name: string) => {
    const { text } = operation.findChild(name);
    if (text[0] !== '"') throw new Error(`member ${quote(name)} is no string`);
    return JSON.parse(text) as string;
  };
  const getPointer = (name: string) => {
    const pointer = getString(name);
    if (/^[^/]|~(?![01])/.test(pointer)) throw new Error(`${name} ${quote(pointer)} must start with "/", and have each "~" written as "~0"`);
    return pointer;
  };
  const parsed = { kind: getString("op"), path: getPointer("path"), from: "", valueText: "" };
  if (["add", "replace", "test"].includes(parsed.kind)) parsed.valueText = operation.findChild("value").text;
  else if (["move", "copy"].includes(parsed.kind)) parsed.from = getPointer("from");
  else if (parsed.kind !== "remove") throw new Error(`op ${quote(parsed.kind)} is none of add, remove, replace, move, copy and test`);
  else if (parsed.path === "") throw new Error("the whole value cannot be removed; delete the object instead");
  if (parsed.kind === "move" && parsed.path.startsWith(`${parsed.from}/`)) throw new Error(`${quote(parsed.from)} cannot be moved into itself`);
  return parsed;
}

/** Throws "invalid" unless patch is a JSON Patch or its text. */
export function parsePatch(patch: readonly PatchOperation[] | string): ParsedOperation[] {
  const text = typeof patch === "string" ? patch : encodeJson(patch);
  const operations: ParsedOperation[] = [];
  let subject = "the patch";
  try {
    const root = parseNode(text);
    if (root.text[0] !== "[") throw new Error("it is no array");
    for (const operation of root.getElements()) {
      subject = `patch[${operations.length}]`;
      operations.push(parseOperation(operation));
    }
  } catch (cause) {
    throw new QGraphError("invalid", `${subject}: ${(cause as Error).message}`, { cause });
  }
  return operations;
}

/** Returns the container of the value at pointer, and that value's token. The whole value is element 0 of holder. */
function findParent(holder: JsonNode, pointer: string): [JsonNode, string] {
  const tokens = `0${pointer}`.split("/").map((token) => token.replaceAll("~1", "/").replaceAll("~0", "~"));
  const lastToken = tokens.pop()!;
  return [tokens.reduce((node, token) => node.findChild(token), holder), lastToken];
}

/** Returns the length of the text that the operation has copied. */
function applyOperation(holder: JsonNode, { kind, path, from, valueText }: ParsedOperation): number {
  let value = new JsonNode(valueText);
  if (kind === "move" || kind === "copy") {
    const [parent, token] = findParent(holder, from);
    value = parent.findChild(token);
    if (kind === "copy") value = new JsonNode(value.encode());
    else if (from === path) return 0;
    else parent.removeChild(token);
  }
  const [parent, token] = findParent(holder, path);
  if (kind === "test") {
    const actual = parent.findChild(token);
    if (!actual.equals(value)) throw new Error(`the value is ${actual.encode().slice(0, 100)}, expected ${valueText.slice(0, 100)}`);
  } else if (kind === "remove") parent.removeChild(token);
  else if (kind === "replace" || path === "") parent.replaceChild(token, value);
  else parent.addChild(token, value);
  return kind === "copy" ? value.text.length : 0;
}

const strictDecoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** Returns the patched value of object. It throws "not_found" or "patch_failed". */
export function applyPatch(operations: readonly ParsedOperation[], object: GraphObject): string {
  if (!object.exists) throw newNotFoundError(object.key);
  let subject = "the stored value is not JSON";
  try {
    const holder = new JsonNode("[]");
    holder.addChild("-", parseNode(strictDecoder.decode(object.value)));
    let copiedLength = 0; // is limited, because each copy can double the value
    for (const [index, operation] of operations.entries()) {
      subject = `patch[${index}], ${operation.kind} of ${quote(operation.path)}`;
      copiedLength += applyOperation(holder, operation);
      if (copiedLength > limits.objectBytes) throw new Error(`the patch copies over ${limits.objectBytes} bytes`);
    }
    return holder.findChild("0").encode();
  } catch (cause) {
    throw new QGraphError("patch_failed", `patch does not apply: ${subject}: ${(cause as Error).message} (key ${quote(object.key)})`, { cause });
  }
}
