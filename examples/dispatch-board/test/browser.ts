import { execFileSync } from "node:child_process";
import { type Browser, chromium, type Page } from "playwright-core";

/** Starts the Chromium that CHROMIUM names, or else the one on PATH. */
export function launchBrowser(...flags: string[]): Promise<Browser> {
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath, args: ["--disable-quic", ...flags] });
}

/** Opens url in a window of its own. An uncaught exception of the page fails the test. */
export async function openWindow(browser: Browser, url: string, options: Parameters<Browser["newPage"]>[0] = {}): Promise<Page> {
  const page = await browser.newPage({ viewport: { width: 1360, height: 1200 }, ...options });
  page.on("pageerror", (error) => void Promise.reject(error));
  await page.goto(url);
  return page;
}
