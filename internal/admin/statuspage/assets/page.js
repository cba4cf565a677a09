// Refreshes the page in place. A hidden tab asks for nothing, and so costs the cluster nothing.
"use strict";

const everyMs = 2000;
const patienceMs = 6000;

async function refresh() {
  const response = await fetch(location.href, { signal: AbortSignal.timeout(patienceMs) });
  if (!response.ok) throw new Error(response.statusText);
  const fresh = new DOMParser().parseFromString(await response.text(), "text/html");
  document.querySelector("main").replaceWith(fresh.querySelector("main"));
  document.title = fresh.title;
}

async function poll() {
  if (!document.hidden) {
    const answered = await refresh().then(() => true, () => false);
    document.getElementById("stale").hidden = answered;
    if (!answered) document.title = "Catena: out of date";
  }
  setTimeout(poll, everyMs);
}

setTimeout(poll, everyMs);
