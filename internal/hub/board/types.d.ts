// The replies of the hub's API, as far as the board reads them. ../api/openapi/ is the reference.

interface Position { lat: number; lon: number }
interface Photo { url: string }

interface Description {
  kind: string;
  kinds?: string[];
  area?: (Position & { radius_m: number })[];
  title: string;
  location: Position | null;
  place?: string;
  district?: string;
  extent_m: number;
  first_seen: string;
  names?: string[];
}

interface District { id: string; name: string; cloudlets: number; missing: string[]; events: number; reporters: number; last_known: number; kinds?: Record<string, number>; scenes?: SceneCounts; open_calls?: number; possible_pleas?: number; border?: [number, number][][]; top?: Pointer }
interface Pointer { id: string; title: string; score: number }
interface Placement { rank: number; rank_in?: string; score: number; reporters: number; disputed: number; cloudlets: number; trend: string }
interface RankedEvent extends Description, Placement { id: string; photos: Photo[] }
interface LastKnown extends RankedEvent { epoch: number; ends_at: string; missing: string[] }
interface Silence { id: string; since: string }
interface Missing extends Silence { reason: string }
interface Unresolved { guard: string; score: number; name?: string; location?: Position }

interface Ranking {
  epoch: number;
  revision: number;
  ends_at: string;
  published_at: string;
  complete: boolean;
  provisional?: boolean;
  producers: { id: string }[];
  missing: Missing[];
  events: RankedEvent[];
  last_known?: LastKnown[];
  in_transit?: number;
  district?: string;
  reaching?: Pointer[];
  unresolved?: Unresolved[];
  totals?: Record<string, Total>;
  moved?: { from: string; to: string; reports: number }[] | null;
  query?: { kind?: string; bbox?: number[]; k: number };
}

interface Found extends Description { id: string; rank?: number; live: boolean; closed?: string; by: string }
interface Total { reports: number; ranked: number; closed?: number }
interface Trouble { node: string; grave: boolean; text: string }
interface Backlog { epochs: number; cloudlets: { id: string; reports: number; missing: boolean }[] }
interface Limited { id: string; reports: number }
interface Lateness { epoch: number; ends_at: string; change: number; announced_at: string; shown_live: boolean }
interface LateEvent extends RankedEvent, Lateness { samples: Sample[] }
interface GraveScene { id: string; title: string; text?: string; location: Position | null; at_cloudlet?: boolean; district?: string; urgency: number; reasons: string[]; received: string; report?: string; owner?: string; teams?: string[]; said?: Said }
interface Gravest { scenes: GraveScene[]; with_news: GraveScene[]; districts: string[]; unowned: number; news: number; partial: boolean; district?: string }
interface Turnover { opened: number; closed: number; partial?: boolean }
interface LateEvents { events: LateEvent[]; total: number }
interface WhyNot { reason: string; into?: string; ruling?: number; action?: string; by?: string; cloudlets?: string[]; last_score?: number }
interface ShiftEvent extends Description { id: string; first_epoch: number; last_epoch: number; best_rank: number; most_reporters: number; why_not?: WhyNot }

interface Change { seq: number; epoch: number; type: string; from?: string[]; to?: string[]; ruling?: number; action?: string; by?: string; undoes?: number; note?: string; districts?: string[] }
interface Sample { text: string; cloudlet?: string; reporter?: string; received?: string }

interface EventDetails extends Partial<Description>, Partial<Placement> {
  id: string;
  merged_into?: string;
  ranked: boolean;
  epoch?: number;
  weight?: number;
  why_not?: WhyNot;
  late?: Lateness;
  samples: Sample[];
  photos: Photo[];
  hidden_photos: Photo[];
  lineage: Change[];
}

interface CallCounts { open: number; flood: number; acknowledged: number; closed?: number; waiting: number; version: number; unread?: number; doubtful?: number; unfetched?: number; partial?: boolean }
interface CallDecision { state: Call["state"]; by: string; site?: string; note?: string; at: string; owner?: string; answer?: string }
interface CallPhotos { photos: { jpeg: string }[]; missing: string[]; next?: string }
interface Told { producer: string; seq: number; received: string; text: string; location: Position | null; precision_m?: number; at_cloudlet?: boolean; reporter?: string }
interface CallMessage extends Told { carried_from?: string; sender_at?: Position; kind?: string; place?: string; contact?: string }
interface CallPast extends CallMessage { says?: "danger" | "all-clear" | "taken-back" | "corrected" | "follow-up"; corrects?: boolean; filed_elsewhere?: boolean; replaced?: boolean; more?: number; decision?: CallDecision }
interface CallsPage { calls: Call[]; edition: string; next?: string; counts: CallCounts; waiting: { producer: string; count: number }[] }

interface Call extends CallMessage {
  id: string;
  state: "open" | "acknowledged" | "closed";
  event: string | null;
  crowd: boolean;
  plea_chance?: number;
  reporters: number;
  calls: number;
  cleared: number;
  all_clear: boolean;
  flood: boolean;
  decided_elsewhere?: boolean;
  version_of?: number;
  conflict?: boolean;
  urgency: number;
  reasons: string[];
  owner: string;
  ticket?: string;
  has_photos?: boolean;
  decision?: CallDecision;
  version: number;
  moved?: number;
  history: CallPast[];
  same_sender?: string[];
  follows?: string;
  sender_calls?: { not_closed: number; seen_all: number };
  outcome?: { changed: number; left: number; undo: number; mirrored?: boolean };
}

interface IncidentStep { what: string; events: string[]; status?: string; owner?: string; ticket?: string; pinned?: boolean; verified?: boolean; note?: string; by?: string; at: string }
interface Incident { id: string; title: string; text?: string; kind: string; location: Position | null; district?: string; pinned: boolean; verified: boolean; status: string; owner: string; ticket: string; charges?: { owner: string; ticket: string }[]; rank?: number; rank_in?: string; first_ranked: string; last_epoch: number; version: number; history?: IncidentStep[] }
interface Incidents { incidents: Incident[]; total: number; next?: string }

interface ReportsPage {
  epoch: number;
  total: number;
  reports: (Told & { tags?: string[]; danger: boolean })[];
  places: { name: string; address: boolean; reports: number }[];
  missing: { id: string; reason: string }[];
  next?: string;
}

interface HistoryPoint { epoch: number; complete: boolean; rank: number | null; rank_in?: string; score: number | null; reporters: number | null }
interface FullPhoto { state: string; received: number; size: number; reason?: string }

interface RulingRequest { action: string; events?: string[]; name?: string; aliases?: string[]; lat?: number; lon?: number; reporter?: string; undoes?: number; note?: string; last_change?: number; seen?: number; seen_incident?: number }
interface Ruling extends RulingRequest { seq: number; at: string; from_epoch: number; by: string; undone?: boolean; lapsed?: boolean }

interface Pulse {
  now: string;
  epoch_ms: number;
  window: number;
  changes: number;
  rulings: number;
  hidings: number;
  handlings: number;
  districts: number;
  operation?: string;
  gravest?: Omit<Gravest, "unowned"> | null;
  /** It counts the scenes that nobody has. */
  unowned?: number;
  latest?: { epoch: number } | null;
  /** The sites that have a link, and have stopped getting reports. */
  idle?: Silence[];
  /** It changes with any of the most urgent calls. */
  urgent: number;
  links: { silences: Silence[]; limited: Limited[]; unlinked?: string[] | null; backlog: Backlog };
  waiting: { seq: number; action: string; by: string; events: string[]; undoes?: number; from_epoch: number }[];
  calls: CallCounts;
  troubles: Trouble[];
  drill: boolean;
  hub: string;
  role: string;
  leader: string;
  fresh: boolean;
  behind_ms: number | null;
  hubs: Record<string, string>;
  holder: { name: string; role: string; districts?: string[] };
  weights: string;
  next_weights?: string;
}

interface Usage { sent_epoch: number; received_epoch: number; sent_day: number; received_day: number; daily_bytes: number; queued?: number }

interface CloudletStatus {
  id: string;
  name?: string;
  state: string;
  backlog_epochs: number;
  budget_bytes: number;
  link: (Usage & { up: boolean; silent_ms: number; limited: number }) | null;
}

interface HubStatus extends Pulse {
  disk: { free_bytes: number; total_bytes: number } | null;
  clock_skew_ms: number;
  clock_warning?: string;
  backlog: Backlog;
  cloudlets: CloudletStatus[];
}

interface Site extends Position { name: string; district?: string }
interface Geography { cloudlets: Site[]; places: Site[]; names: Record<string, string>; basemap: boolean; kinds?: string[] }

/** What a view of the board gives to show. */
interface Shown {
  nodes: Node[];
  /** What comes before the nodes, or beside them on a wall, which cannot scroll, or before the map on a phone. */
  lead?: Node;
  /** What stands above the ranking, in the room that its first three events leave. */
  before?: Node[];
  /** What stands above the gravest scenes. */
  heading?: Node;
  /** A district's gravest scenes. Live has those of the stream. */
  gravest?: Gravest;
  /** It is told when the page has been printed. */
  onPrint?: () => void;
  /** The address of what is shown, if it is not the one asked for. */
  hash?: string;
  /** The ranking that the header, the map and the panels describe, if not the latest. */
  ranking?: Ranking;
  changes?: Change[];
  /** How deeply the map shades each district, from 0 to 1. It then shows no events. */
  need?: Map<string, number>;
  /** Whether the calls fill more than a page, so that new ones may come faster than anyone reads. */
  long?: boolean;
  /** Gives the nodes for paper, if the screen has only a part of them. */
  printed?: () => Node[];
  /** The event that the map goes to. */
  focus?: Description & { id: string };
  /** The calls that the map shows in place of the events. */
  calls?: Call[];
  /** The time controls, for a view that has them. */
  timeline?: { label: string; epochs: number[]; epoch: number; suffix?: string };
}

// The globals of the two vendored libraries and of the browser that TypeScript does not know.

declare const protomapsL: {
  PmtilesSource: new (url: string, cancelZooms: boolean) => { p: PMTiles };
  leafletLayer(options: { url: PMTiles; flavor: string; lang: string; maxDataZoom: number }): L.GridLayer;
};

interface PMTiles {
  source: { getKey(): string; getBytes(offset: number, length: number, signal?: AbortSignal): Promise<{ data: ArrayBuffer }> };
  getHeader(): Promise<{ tileType: number; maxZoom: number }>;
}

interface Window {
  trustedTypes?: { createPolicy(name: string, rules: { createHTML(text: string): string | null; createScriptURL(url: string): string | null }): unknown };
}
