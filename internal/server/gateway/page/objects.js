// The object browser. Its state is the URL's fragment, so the back button retraces references.
import { callApi, createElement, createLink, createTable, setContent } from "./common.js";

const pageSize = 100;
const previewLength = 120;

function formatValue(object) {
  if (!object.exists) return "(absent)";
  return object.value ?? `base64: ${object.valueBytes}`;
}

const createPreview = (object) => createElement(object.exists ? "code" : "span.bad", formatValue(object).slice(0, previewLength));

async function describeObject(key) {
  const { objects: [object], counters } = await callApi("get", { keys: [key], allCounters: true });
  if (!object.exists) return [createElement("p.muted", `There is no object with the key ${JSON.stringify(key)}.`)];
  const keys = object.refs.slice(0, pageSize).map((ref) => ref.key);
  // A reference may lead to a key that the viewer may not read; then the previews are left out.
  const targets = (await callApi("get", { keys }).catch(() => undefined))?.objects ?? [];
  const rows = object.refs.map((ref, index) => [ref.label, createLink(ref.key), targets[index] ? createPreview(targets[index]) : ""]);
  return [
    createElement("p", createElement("b", key), createElement("span.muted", ` version ${object.version}`)),
    createElement("pre", formatValue(object)),
    rows.length > 0 ? createTable(["Reference", "Key", "Value"], rows) : createElement("p.muted", "No references."),
    ...(counters.length > 0 ? [createTable(["Counter", "Value"], counters.map(({ counter, value }) => [counter, value]))] : []),
  ];
}

/** Returns the values of a list such as `"leeds", 5`. Numbers travel as text, so that none is rounded. */
function parseValues(text) {
  const quoteNumber = (token) => (token.startsWith('"') ? token : `{"number":"${token}"}`);
  try {
    JSON.parse(`[${text}]`);
  } catch {
    throw new Error(`Write the values as JSON, with commas between them, such as "leeds", 5. Got: ${text}`);
  }
  return JSON.parse(`[${text.replace(/"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*/g, quoteNumber)}]`);
}

async function describeRange(parameters) {
  const { index, equal = "", prefix, cursor } = parameters;
  const page = await callApi("query", { index, equal: parseValues(equal), prefix, cursor, limit: pageSize });
  if (page.objects.length === 0) return [createElement("p.muted", cursor ? "No more objects." : "No objects.")];
  const table = createTable(["Key", "Value"], page.objects.map((object) => [createLink(object.key), createPreview(object)]));
  return page.cursor ? [table, createLink("Next page", { ...parameters, cursor: page.cursor })] : [table];
}

async function describeIndexes() {
  const { indexes } = await callApi("listindexes", {});
  if (indexes.length === 0) return [createElement("p.muted", "There is no index that you may read.")];
  const rows = indexes.map(({ name, prefix, fields, where, state }) => [createLink(name, { index: name }), prefix, fields.join(", "), where.join(" and "), state]);
  return [createTable(["Index", "Prefix", "Fields", "Conditions", "State"], rows)];
}

async function describeView(parameters) {
  if ("indexes" in parameters) return describeIndexes();
  if (parameters.key) return describeObject(parameters.key);
  return parameters.index || "prefix" in parameters ? describeRange(parameters) : [];
}

async function showFragment() {
  const fragment = location.hash;
  const parameters = Object.fromEntries(new URLSearchParams(fragment.slice(1)));
  const { key, prefix = "", index = "", equal = "" } = parameters;
  document.getElementById("key").value = index ? "" : (key ?? prefix);
  const range = document.getElementById("range");
  range.hidden = !index;
  for (const [name, value] of Object.entries({ index, equal, prefix })) range.elements[name].value = value;
  const content = await describeView(parameters).catch((error) => [createElement("p.error", error.message)]);
  if (location.hash !== fragment) return;
  setContent("object", content);
  if (content.length > 0) document.getElementById("object").scrollIntoView({ block: "nearest" });
}

function openView(event, parameters) {
  event.preventDefault();
  history.pushState(null, "", `#${new URLSearchParams(parameters)}`);
  showFragment();
}

document.getElementById("lookup").addEventListener("submit", (event) => openView(event, { [event.submitter.value]: document.getElementById("key").value }));
document.getElementById("range").addEventListener("submit", (event) => openView(event, new FormData(event.target)));
addEventListener("hashchange", showFragment);
showFragment();
