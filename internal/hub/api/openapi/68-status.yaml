    Summary:
      type: object
      required: &summarized [now, epoch_ms, window, latest, changes, rulings, hidings, waiting, calls, troubles, cluster, drill, hub, role, leader, fresh, behind_ms, hubs, holder]
      properties: &summary
        now: {<<: *time, description: By the fleet's clock.}
        epoch_ms: *integer
        window: {type: integer, description: "In epochs, or 0 for every saved report."}
        weights: &weights {type: string, enum: [equal, lives-first, custom], description: The kinds' weights in the latest ranking.}
        next_weights: {<<: *weights, description: There until a ranking has those that were set last.}
        latest:
          type: object
          nullable: true
          required: [epoch, revision, complete, coverage]
          properties: {epoch: *integer, revision: *integer, complete: *boolean, coverage: {type: string, example: "partial: 388 of 400 cloudlets"}}
        changes: {type: integer, description: The seq of the newest announcement.}
        rulings: {type: integer, description: How many rulings there are.}
        hidings: {type: integer, description: How many times a photo was hidden or shown again.}
        waiting:
          type: array
          description: The rulings on events that the latest ranking does not follow yet.
          items: {type: object, required: [seq, action, by, events, from_epoch], properties: {seq: *integer, action: *string, by: *string, events: *strings, undoes: *integer, from_epoch: *integer}}
        calls: *callCounts
        handlings: {type: integer, description: How many decisions on incidents there are.}
        troubles:
          type: array
          description: What is wrong with any hub or cloudlet, as far as this hub hears of it. Grave ones come first. More kinds may be added.
          items: {type: object, required: [node, kind, grave, text], properties: {node: *string, kind: {type: string, example: disk-full}, grave: {type: boolean, description: "Whether pleas for help may be refused, or calls stuck."}, text: {type: string, description: The effect and the remedy.}}}
        cluster: {type: string, description: The cluster's ID.}
        operation: {type: string, description: "The name of the running operation. A cluster's first has none."}
        drill: {type: boolean, description: Whether the cluster's events are an exercise.}
        hub: *string
        role: {type: string, enum: [lone, leader, follower, provisional]}
        leader: *string
        fresh: {type: boolean, description: Whether the hub held everything committed in the last 3 s.}
        behind_ms: *maybe
        hubs: {type: object, description: Each hub's URL by its ID., additionalProperties: *string}
        holder: {type: object, description: Whose token asked., required: [name, role], properties: {name: *string, role: *role, districts: *districts}}
    Backlog:
      type: object
      required: [epochs, cloudlets]
      properties:
        epochs: {type: integer, description: "The past epochs that wait for a first ranking, or for a revision that counts reports which no ranking has."}
        cloudlets:
          type: array
          description: Those with saved reports that no ranking has counted. One that is still missing may have more than the hubs know of.
          items: {type: object, required: [id, reports, missing], properties: {id: *string, reports: *integer, missing: *boolean}}
    Status:
      type: object
      required: *summarized
      properties:
        <<: *summary
        disk: {type: object, nullable: true, required: [free_bytes, total_bytes], properties: {free_bytes: *integer, total_bytes: *integer}}
        clock_skew_ms: {type: integer, description: How far the machine's clock is ahead of the fleet's.}
        backlog: *backlog
        late_events: {type: integer, description: How many events /v1/late lists.}
        clock_jumps: {type: integer, description: The jumps of the machine's wall clock since the hub started.}
        facts: {type: integer, description: "The changes to the ledger so far. Of two hubs, the one with more has come further."}
        damage: {type: string, description: There while the ledger has damage that no other hub has mended.}
        failure:
          type: object
          description: There for two epochs, or at least a minute, after a step has failed at this hub. Its log has the cause.
          properties: {epoch: *integer, at: {type: string, format: date-time}, effect: {type: string}}
        clock_warning: {type: string, description: There while the wall clock is being ignored.}
        cloudlets:
          type: array
          items:
            type: object
            required: [id, state, backlog_epochs, budget_bytes, link]
            properties:
              id: *string
              name: *string
              state: {type: string, enum: [counted, awaited, retired, revoked, unreachable, late, budget, clock, data-lost]}
              backlog_epochs: {type: integer, description: For how many epochs in a row it has been missing.}
              budget_bytes: *integer
              link:
                type: object
                nullable: true
                description: Null at a hub that does not lead. Sent and received are as the hub sees them.
                required: [up, silent_ms]
                properties:
                  up: *boolean
                  silent_ms: *integer
                  limited: {type: integer, description: The reports of the last ten minutes that met a limit at the cloudlet.}
                  sent_epoch: *integer
                  received_epoch: *integer
                  sent_day: *integer
                  received_day: *integer
                  budget_bytes: *integer
                  daily_bytes: *integer
                  queued: {type: integer, description: The bytes of ranking messages that the cloudlet has not yet acknowledged.}
