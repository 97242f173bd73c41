// Asks each question through the generated client's own types, and prints the answers as JSON.
import * as throng from "./client/index.js";

declare const process: { argv: string[] };

const [basePath, key, questions] = process.argv.slice(2);
// For an OAuth scheme, the client sends what it is given as the whole header.
const accessToken = (scheme?: string) => (scheme === "token" ? `Bearer ${key}` : key);
const api = new throng.DefaultApi(new throng.Configuration({ basePath, accessToken }));

async function firstEvent(watchQuestion: throng.WatchQuestion) {
  const { raw } = await api.watchRaw({ watchQuestion });
  if (!raw.body) {
    throw new Error("the stream has no body");
  }
  const reader = raw.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  while (!text.includes("\n\n")) {
    text += (await reader.read()).value ?? "\n\n";
  }
  await reader.cancel();
  return throng.AnswersFromJSON(JSON.parse(text.split("\n")[1].slice("data: ".length)));
}

async function ask(path: string, body: unknown) {
  switch (path) {
    case "/v1/count":
      return throng.AnswerToJSON(await api.count({ question: throng.QuestionFromJSON(body) }));
    case "/v1/counts":
      return throng.AnswersToJSON(
        await api.counts({ batchQuestion: throng.BatchQuestionFromJSON(body) }),
      );
    case "/v1/watch":
      return throng.AnswersToJSON(await firstEvent(throng.WatchQuestionFromJSON(body)));
    case "/v1/grid":
      return throng.GridToJSON(await api.grid({ gridQuestion: throng.GridQuestionFromJSON(body) }));
    case "/v1/flows":
      return throng.FlowsToJSON(
        await api.flows({ flowQuestion: throng.FlowQuestionFromJSON(body) }),
      );
    case "/v1/dwell":
      return throng.DwellToJSON(
        await api.dwell({ dwellQuestion: throng.DwellQuestionFromJSON(body) }),
      );
    case "/region-device-count/v0.2/count":
      return api.countDevices({ deviceCountQuestion: throng.DeviceCountQuestionFromJSON(body) });
    case "/population-density-data/v0.3/retrieve":
      return api.retrievePopulationDensity({
        densityQuestion: throng.DensityQuestionFromJSON(body),
      });
    default:
      return api.retrievePopulationDensityV1({
        densityQuestionV1: throng.DensityQuestionV1FromJSON(body),
      });
  }
}

const answers = [];
for (const { path, body } of JSON.parse(questions)) {
  answers.push(
    await ask(path, body).catch(async (error) => {
      throw new Error(`${JSON.stringify(body)}: ${await error.response?.text()}`, { cause: error });
    }),
  );
}

// The client writes an open object's members under its own names too, such as asOf beside as_of.
function servedName(this: object, name: string, value: unknown) {
  const served = name.replace(/[A-Z]/g, (capital) => `_${capital.toLowerCase()}`);
  return served !== name && served in this ? undefined : value;
}
const places = await api.places();
const fetched = await api.getCounts({ places: ["Quay", "Quay"], to: "+5m", unit: "people" });
const zones = await api.zones({ level: "region" });
const metrics = await api.metrics({ unit: "people" });
console.log(JSON.stringify({ answers, places, zones, fetched, metrics }, servedName));
