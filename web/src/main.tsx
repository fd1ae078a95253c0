import { render } from "preact";
import { useEffect } from "preact/hooks";
import { getPlans, getStatus, rolloutKey } from "./api/admin";
import { CostsPage } from "./costs/page";
import { FleetPage } from "./fleet/page";
import { Header, pages } from "./header";
import { useLoad } from "./load";
import { PlanPage } from "./plan/page";
import { QueryPage } from "./query/page";
import { RolloutPage } from "./rollout/page";
import { resume, useRoute } from "./route";
import { RulesPage } from "./rules/page";
import { SeriesPage } from "./series/page";
import { Live } from "./ui/parts";
import { StoppedWrites } from "./ui/problems";

/** 1 to 7 change the page, and / goes to its editor or its first filter. */
function onKey(event: KeyboardEvent): void {
  const typing = event.target instanceof Element && event.target.closest("input, select, [contenteditable]");
  if (typing || event.ctrlKey || event.metaKey || event.altKey) return;
  const page = pages[Number(event.key) - 1];
  if (page) location.hash = resume(page.id);
  if (event.key === "/") {
    event.preventDefault();
    document.querySelector<HTMLElement>("main [contenteditable], main [type=search]")?.focus();
  }
}

function App() {
  const route = useRoute();
  const page = pages.find((p) => p.id === route.page) ?? pages[0];
  const status = useLoad(getStatus, [], page.id === "rollout" ? 2000 : 5000);
  // A generation's report never changes, so it is read again only when the generations do, or after an outage.
  const plans = useLoad(getPlans, [rolloutKey(status.data), status.error], 60_000);
  useEffect(() => {
    document.title = `${page.name} · Terrace`;
  }, [page]);
  return (
    <>
      <Header current={page.id} status={status} />
      <main class="stack" aria-label={page.name}>
        {["plan", "series", "rules"].includes(page.id) && <StoppedWrites status={status} />}
        {page.id === "query" && <QueryPage params={route.params} plans={plans} status={status} />}
        {page.id === "plan" && <PlanPage params={route.params} plans={plans} status={status} />}
        {page.id === "rollout" && <Live of={status}>{(s) => <RolloutPage status={s} plans={plans.data} />}</Live>}
        {page.id === "fleet" && <FleetPage params={route.params} status={status} />}
        {page.id === "series" && <SeriesPage />}
        {page.id === "rules" && <RulesPage />}
        {page.id === "costs" && <CostsPage status={status.data} />}
      </main>
      <footer class="page">
        <span>
          Times are UTC. <kbd>1</kbd>–<kbd>7</kbd> change the page, and <kbd>/</kbd> starts typing.
        </span>
        <a href="console/licenses.txt">Third-party licences</a>
      </footer>
    </>
  );
}

addEventListener("keydown", onKey);
render(<App />, document.body.appendChild(document.createElement("div")));
