// The page's views: the board, flows and the map. Each is built when it is first shown, and only
// the one that is shown follows the clock.

import * as address from "./address.js";
import { Areas } from "./areas.js";
import { Board } from "./board.js";
import { Counts } from "./counts.js";
import { Flows } from "./flows.js";
import { byId } from "./format.js";
import { MapView } from "./view.js";

function buildMap(page, places) {
  const { timeline } = page;
  const view = new MapView(page, places);
  const counts = new Counts(page);
  const areas = new Areas(view.map, (area) => counts.about(area));
  return {
    pick: (id) => areas.pick(id),
    refresh(info, places) {
      view.follow(info);
      if (timeline.following) view.refresh();
      counts.refresh();
      areas.list(places);
    },
    retry() {
      for (const part of [view, view.base, ...counts.figures]) part.retry();
    },
  };
}

function buildBoard(page, onOpen) {
  const board = new Board(page, onOpen);
  return {
    refresh(_info, places) {
      board.list(places);
      board.showStates();
      board.refresh();
    },
    retry: () => board.retry(),
  };
}

function buildFlows(page) {
  const flows = new Flows(page);
  return { refresh: (info, places) => flows.follow(info, places), retry: () => flows.retry() };
}

export class Views {
  #page;
  #builders;
  #built = {};
  #shown;
  #info;
  #places;

  /** `page` has what the views share: `api`, `info`, `timeline`, `events` and `freshness`. */
  constructor(page) {
    this.#page = page;
    this.#builders = new Map([
      ["board", () => buildBoard(this.#page, (id) => this.#open(id))],
      ["map", () => buildMap(this.#page, this.#places)],
    ]);
    if (page.info.scope.flows) this.#builders.set("flows", () => buildFlows(this.#page));
    for (const name of this.#builders.keys()) {
      byId(`show-${name}`).hidden = false;
      byId(`show-${name}`).addEventListener("click", () => this.#places && this.#go(name));
    }
  }

  refresh(info, places) {
    [this.#info, this.#places] = [info, places];
    if (this.#shown) this.#shown.refresh(info, places);
    else this.#show(this.#builders.has(address.read("view")) ? address.read("view") : "map");
  }

  retry() {
    this.#shown?.retry();
  }

  #show(name) {
    document.body.dataset.view = name;
    for (const each of this.#builders.keys()) byId(`show-${each}`).ariaPressed = each === name;
    this.#built[name] ??= this.#builders.get(name)();
    this.#shown = this.#built[name];
    this.#shown.refresh(this.#info, this.#places);
    address.write({ view: name });
  }

  #go(name) {
    if (name !== document.body.dataset.view) address.remember();
    this.#show(name);
  }

  #open(id) {
    this.#go("map");
    this.#page.timeline.goLive();
    this.#shown.pick(id);
    byId("places").focus();
  }
}
