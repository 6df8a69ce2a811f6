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
  const [object] = (await callApi("get", { keys: [key] })).objects;
  if (!object.exists) return [createElement("p.muted", `There is no object with the key ${JSON.stringify(key)}.`)];
  const keys = object.refs.slice(0, pageSize).map((ref) => ref.key);
  // A reference may lead to a key that the viewer may not read; then the previews are left out.
  const targets = (await callApi("get", { keys }).catch(() => undefined))?.objects ?? [];
  const rows = object.refs.map((ref, index) => [ref.label, createLink(ref.key), targets[index] ? createPreview(targets[index]) : ""]);
  return [
    createElement("p", createElement("b", key), createElement("span.muted", ` version ${object.version}`)),
    createElement("pre", formatValue(object)),
    rows.length > 0 ? createTable(["Reference", "Key", "Value"], rows) : createElement("p.muted", "No references."),
  ];
}

async function describePrefix(prefix, after) {
  const { objects, nextAfter } = await callApi("scan", { prefix, after, limit: pageSize });
  if (objects.length === 0) return [createElement("p.muted", "No objects.")];
  const table = createTable(["Key", "Value"], objects.map((object) => [createLink(object.key), createPreview(object)]));
  return nextAfter ? [table, createLink("Next page", { prefix, after: nextAfter })] : [table];
}

async function showFragment() {
  const fragment = location.hash;
  const { key, prefix, after } = Object.fromEntries(new URLSearchParams(fragment.slice(1)));
  document.getElementById("key").value = key ?? prefix ?? "";
  if (!key && !prefix) return setContent("object");
  const content = await (key ? describeObject(key) : describePrefix(prefix, after)).catch((error) => createElement("p.error", error.message));
  if (location.hash !== fragment) return;
  setContent("object", content);
  document.getElementById("object").scrollIntoView({ block: "nearest" });
}

document.getElementById("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  history.pushState(null, "", `#${new URLSearchParams({ [event.submitter.value]: document.getElementById("key").value })}`);
  showFragment();
});
addEventListener("hashchange", showFragment);
showFragment();
