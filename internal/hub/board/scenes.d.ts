// What /v1/scenes gives.

type CrewReport = "arrived" | "rescued" | "nobody-found";
interface CallDecision { report?: CrewReport; undo?: boolean; only_note?: boolean }
interface SceneCounts { scenes: number; unowned: number; news: number; calls: number; waiting_since?: string; gravest?: string; urgency?: number }
interface CrewStatus { name: string; hub: string; hubs: Record<string, string> | null; fresh: boolean; provisional?: boolean; drill?: boolean }
interface ScenesPage { scenes: Scene[]; counts: SceneCounts; districts?: Record<string, SceneCounts>; next?: string; partial?: boolean; crew?: CrewStatus }
interface Said { text: string; received: string; urgency: number; reasons: string[] }
interface Coverage { covered: string[]; spared: string[]; changed: number; undo: number; mirrored?: boolean }

interface Scene {
  id: string;
  title: string;
  text: string;
  place?: string;
  location: Position | null;
  precision_m?: number;
  at_cloudlet?: boolean;
  sender_at?: Position;
  producer: string;
  district?: string;
  urgency: number;
  reasons: string[];
  people?: number;
  received: string;
  state: "open" | "acknowledged";
  owner: string;
  teams?: string[];
  report?: CrewReport;
  news: boolean;
  said?: Said;
  calls: string[];
  unplaced?: string[];
  unread?: string[];
  households?: Call[];
  crews?: string[];
  nearby?: { id?: string; title?: string; owner: string; distance_m?: number }[];
}
