// Replaces only <main>, so that the search field keeps its text and focus.
async function refreshPage() {
  try {
    const response = await fetch(location.href, {signal: AbortSignal.timeout(30000)});
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    document.querySelector("main").replaceChildren(...page.querySelector("main").childNodes);
    document.title = page.title;
    document.getElementById("outdated").hidden = true;
  } catch {
    document.title = "no answer · sidelog";
    document.getElementById("outdated").hidden = false;
  }
  setTimeout(refreshPage, 10000);
}
setTimeout(refreshPage, 10000);
