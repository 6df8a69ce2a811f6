import { depotNames } from "./fleet.js";

/** The depot of this window's dispatcher, or "" for the head office. It is in the page's URL, so a reload keeps it. */
export const signedInDepot = new URLSearchParams(location.search).get("depot") ?? "";

/** Returns this window's token. It is "" if the demo runs without --tls, and so without rights. */
export async function fetchToken(): Promise<string> {
  const response = await fetch("demo/token", { method: "POST", body: new URLSearchParams({ depot: signedInDepot }) });
  if (!response.ok) throw new Error(await response.text());
  return response.text();
}

function signIn(depot: string): void {
  const url = new URL(location.href);
  url.searchParams.set("depot", depot);
  location.assign(url);
}

export function SignIn() {
  return (
    <label>
      Signed in for
      <select value={signedInDepot} onChange={(event) => signIn(event.currentTarget.value)}>
        <option value="">All depots</option>
        {depotNames.map((name) => (
          <option key={name}>{name}</option>
        ))}
      </select>
    </label>
  );
}
