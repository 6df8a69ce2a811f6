/** Calls the server's HTTP API with the stored token. A failure is an Error with the API's code. */
export async function callApi(path, request) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`v1/${path}`, {
    method: request ? "POST" : "GET",
    headers: token ? { Authorization: `Bearer ${encodeURI(token)}` } : {},
    body: request && JSON.stringify(request),
    signal: AbortSignal.timeout(path === "status" ? 6000 : 15_000),
  });
  const body = await response.json();
  if (response.ok) return body;
  if (response.status === 401 || response.status === 403) document.getElementById("sign-in").hidden = false;
  throw Object.assign(new Error(body.message), { code: body.code });
}

/** Creates an element from "tag.class". Strings among the children become text, never markup. */
export function createElement(selector, ...children) {
  const [tag, ...classNames] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classNames);
  element.append(...children.flat());
  return element;
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", cells.map((cell) => createElement(tag, cell)));
  return createElement("table", createRow("th", headings), rows.map((cells) => createRow("td", cells)));
}

/** Returns a link to a view of the object browser. */
export function createLink(text, parameters = { key: text }) {
  return Object.assign(createElement("a", text), { href: `#${new URLSearchParams(parameters)}` });
}

/** Replaces an element's children, unless they are equal, so that selections and clicks survive a refresh. */
export function setContent(id, ...children) {
  const element = document.getElementById(id);
  const next = element.cloneNode();
  next.append(...children.flat());
  if (!next.isEqualNode(element)) element.replaceChildren(...next.childNodes);
}

export function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log2(byteCount || 1) / 10), 4);
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

document.getElementById("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", document.getElementById("token").value.trim());
  location.reload();
});

Object.assign(document.getElementById("sign-out"), { hidden: !sessionStorage.getItem("token") }).addEventListener("click", () => {
  sessionStorage.removeItem("token");
  location.reload();
});
