// Bundles the console into the Go package that embeds it, with the licences of all that the bundle holds.
import { createHash } from "node:crypto";
import { readdirSync, readFileSync, statSync, writeFileSync } from "node:fs";
import { build } from "esbuild";

const outdir = "../internal/serve/console/assets";
const { metafile } = await build({
  entryPoints: { app: "src/main.tsx", style: "src/style/index.css" },
  outdir,
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2023",
  legalComments: "none",
  banner: { js: "/* Built from web/. Do not edit. Third-party licences are in licenses.txt. */" },
  metafile: true,
  logLevel: "info",
});

const folders = Object.keys(metafile.inputs).flatMap((path) => path.match(/^.*node_modules\/(?:@[^/]+\/)?[^/]+/) ?? []);
const notices = [...new Set(folders)].sort().map((folder) => {
  const { name, version, license } = JSON.parse(readFileSync(`${folder}/package.json`, "utf8"));
  const files = readdirSync(folder).filter((file) => /^(licen[cs]e|notice)/i.test(file));
  if (files.length === 0) throw new Error(`${name} has no licence file, so it cannot be bundled`);
  const texts = files.map((file) => readFileSync(`${folder}/${file}`, "utf8").trim());
  return `==== ${name} ${version} (${license}) ====\n\n${texts.join("\n\n")}\n`;
});
writeFileSync(`${outdir}/licenses.txt`, ["Terrace's console includes this software.\n", ...notices].join("\n"));

// A Go test compares these sums with the files, so a stale bundle is caught without Node.js.
const sources = readdirSync("src", { recursive: true }).map((path) => `src/${path}`);
const sums = ["build.mjs", "package-lock.json", ...sources.sort()]
  .filter((path) => statSync(path).isFile())
  .map((path) => `${createHash("sha256").update(readFileSync(path)).digest("hex")}  ${path}\n`);
writeFileSync("bundle.sha256", sums.join(""));
