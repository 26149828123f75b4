# Bugs

Each file says who found the bug, its cause, its fix and its test.

| state | bugs |
|---|---|
| fixed | [1](bug-1-reload-crash.md), [2](bug-2-record-never-returns.md), [3](bug-3-gate-opens-early.md), [5](bug-5-overload-hides-black-hole.md), [6](bug-6-drained-node-has-no-detours.md), [7](bug-7-dead-site-withdrawn-slowly.md), [8](bug-8-gate-leaves-slow-neighbour.md), [9](bug-9-tunnels-go-dark-together.md), [11](bug-11-path-drops-a-mark.md), [12](bug-12-hung-thread-feeds-watchdog.md), [13](bug-13-too-many-hops.md), [14](bug-14-restart-sends-private-traffic-to-exit.md), [15](bug-15-gateway-restart-lifts-guards.md), [16](bug-16-hub-restart-drops-routes.md), [17](bug-17-outdated-address-refuses-a-network.md), [18](bug-18-gateway-shuns-its-standby.md), [19](bug-19-exit-bypassed-by-address-on-lo.md), [21](bug-21-default-route-flap.md), [22](bug-22-babeld-move-blackholes.md), [23](bug-23-ipv6-second-lookup.md), [25](bug-25-no-guards-from-boot.md), [26](bug-26-restart-forgets-owner.md), [27](bug-27-on-link-network.md), [28](bug-28-new-table-leaves-a-gap.md), [29](bug-29-rules-rewritten-with-a-gap.md), [30](bug-30-routes-stay-away.md), [31](bug-31-exit-without-uplink.md), [32](bug-32-lost-route-still-announced.md), [33](bug-33-working-route-withdrawn.md), [34](bug-34-exit-ipv6-rpfilter.md), [35](bug-35-published-port.md), [36](bug-36-exit-takes-unused-address.md), [37](bug-37-client-becomes-exit.md), [39](bug-39-reload-not-in-force.md), [40](bug-40-forget-leaves-block-guards.md), [41](bug-41-directed-broadcast.md), [42](bug-42-drain-succeeds-while-traffic-is-lost.md), [43](bug-43-drain-overwrites-other-commands.md), [44](bug-44-drain-lost-in-a-restart.md), [45](bug-45-fleet-destroys-other-files.md), [46](bug-46-fleet-reuses-an-id.md), [47](bug-47-restart-uses-a-drained-tunnel.md), [48](bug-48-restart-drops-detours.md), [49](bug-49-restart-with-a-slower-tunnel.md), [50](bug-50-restart-burst.md), [51](bug-51-restart-forgets-narrow-tunnels.md), [52](bug-52-sighup-ends-the-keeper.md), [54](bug-54-restart-sends-from-anycast-address.md), [55](bug-55-restart-changes-exit.md), [56](bug-56-anycast-after-senders-restart.md), [58](bug-58-change-log-full-disk.md), [59](bug-59-upgrade-under-load.md), [60](bug-60-own-table-exit-restart-stalls.md), [61](bug-61-rotation-kills-lanes.md), [62](bug-62-clone-takes-idle-tunnel.md), [63](bug-63-merged-udp.md), [64](bug-64-second-tunnel-breaks-first.md), [65](bug-65-pieces-lost.md), [66](bug-66-silent-resolver.md), [68](bug-68-spare-port-rekey.md), [69](bug-69-spare-port-slow.md), [70](bug-70-fragments.md), [71](bug-71-nested-false-drop.md), [72](bug-72-keys-dropped.md), [73](bug-73-checksum-carry.md), [74](bug-74-long-headers.md), [77](bug-77-busy-jitter.md), [78](bug-78-stays-lossy.md), [79](bug-79-sparse-calls.md), [80](bug-80-clock-slew.md), [84](bug-84-tcp-beside-udp.md), [86](bug-86-measure-repeats-a-belief.md), [87](bug-87-false-all-clear.md), [88](bug-88-anycast-flow-denied.md), [89](bug-89-queue-drops.md), [90](bug-90-history-invents-drops.md), [91](bug-91-sweep-guess.md), [92](bug-92-witness-blind-to-ipv6.md), [93](bug-93-bundles-taken-for-loops.md), [94](bug-94-dead-node-in-another-site.md), [95](bug-95-history-ignores-zone.md), [96](bug-96-figures-of-the-judge.md), [97](bug-97-history-names-wrong-path.md), [98](bug-98-invisible-in-names.md), [99](bug-99-largest-answer.md), [100](bug-100-busy-socket.md), [101](bug-101-pages-disagree.md), [102](bug-102-wider-prefix-hides-own-network.md), [103](bug-103-lost-address-goes-to-hub.md), [104](bug-104-standby-peer-on-lan.md), [105](bug-105-dead-exit-hides-other-exit.md), [106](bug-106-own-table-shuts-out-callers.md), [107](bug-107-wider-uplink-route.md), [108](bug-108-health-check-lifts-guard.md), [109](bug-109-dead-route-hides-standby.md), [110](bug-110-device-changes.md), [111](bug-111-removed-address-takes-another.md), [112](bug-112-old-network-stays-refused.md), [113](bug-113-stale-loss.md), [114](bug-114-full-alert.md), [115](bug-115-damage-taken-for-overload.md), [116](bug-116-neighbours-restart-together.md), [117](bug-117-keeper-name-taken.md), [118](bug-118-change-log-pipe.md), [119](bug-119-flapping-alert.md), [120](bug-120-purge-without-iproute2.md), [121](bug-121-small-packets-lost-among-large.md), [122](bug-122-slow-line-never-paced.md), [123](bug-123-large-packet-loss-forgiven.md), [124](bug-124-short-calls-overflow.md), [125](bug-125-slow-line-never-left.md), [126](bug-126-dead-gateway-cuts-lan-from-lan.md), [127](bug-127-pieces-outlive-their-prefix.md), [128](bug-128-lost-address-moves-tunnel.md), [130](bug-130-published-port-leaks.md), [131](bug-131-narrowed-prefix-leaks.md), [132](bug-132-drain-unsaved-unsaid.md), [133](bug-133-change-log-misses-undrain.md), [134](bug-134-anycast-restart-loses.md), [135](bug-135-upgrade-revives-guard.md), [136](bug-136-forget-not-stored.md), [137](bug-137-own-state-file-ignored.md), [138](bug-138-old-address-length-stays.md), [139](bug-139-anycast-stays-in-black-hole.md), [140](bug-140-gateway-held-in-black-hole.md), [141](bug-141-drained-sender-keeps-far-gateway.md), [142](bug-142-spare-port-move-stops-rekey.md), [143](bug-143-spare-port-slow-with-a-name.md), [144](bug-144-clone-of-parallel-peer-unnamed.md), [145](bug-145-withdrawn-anycast-leaks.md), [146](bug-146-purge-leaves-label.md), [147](bug-147-restart-forgets-marks.md), [148](bug-148-retired-node-takes-address-back.md), [149](bug-149-guard-needs-key.md), [150](bug-150-killed-exit-resets-connections.md), [151](bug-151-announcer-cannot-answer.md), [152](bug-152-penalties-add-up-to-no-route.md), [153](bug-153-restart-refuses-lost-network.md), [155](bug-155-single-address-shuns-standby.md), [156](bug-156-masquerade-takes-anycast-source.md), [157](bug-157-restart-forgets-path-mtu.md), [158](bug-158-lan-node-dropped-as-nested.md), [159](bug-159-all-clear-for-the-future.md), [160](bug-160-anycast-fragments-misrouted.md), [161](bug-161-one-size-found-late.md), [162](bug-162-dead-gateway-name-shuns-standby.md), [163](bug-163-restart-refuses-lost-lan.md), [164](bug-164-kill-forgets-new-anycast.md), [165](bug-165-relative-state-dir.md), [166](bug-166-old-state-revives-claims.md), [167](bug-167-forget-misses-new-network.md), [168](bug-168-fleet-stale-ids-renumbers.md), [169](bug-169-overloaded-host-left-unpaced.md), [170](bug-170-census-overflows.md), [171](bug-171-shedding-outlasts-its-cause.md), [173](bug-173-backing-guard-blocks-lan-peer.md), [174](bug-174-published-answers-skip-tables.md), [175](bug-175-stopped-anycast-node-awaited-twice.md), [176](bug-176-anycast-bystander-waits.md), [177](bug-177-catch-up-evicts-bystanders.md), [178](bug-178-dead-detour-lasts.md), [179](bug-179-flapping-exit-never-left.md), [180](bug-180-decoy-wins-over-deprecated-address.md), [181](bug-181-five-drains-move-anycast.md), [182](bug-182-mute-gateway-hidden-by-spoke.md), [183](bug-183-moved-peer-never-called.md), [184](bug-184-upgrade-loses-relative-state.md), [185](bug-185-dead-port-with-second-route.md), [186](bug-186-forget-lifts-standbys-guard.md), [187](bug-187-flushed-nft-table.md), [188](bug-188-downgrade-spins.md), [190](bug-190-restart-reorders-beside-second-relay.md), [191](bug-191-restart-hides-classes.md), [192](bug-192-relay-repeats-the-ingress-wait.md), [194](bug-194-scout-moves-to-docker-address.md), [195](bug-195-many-drains-split-turns.md), [196](bug-196-drain-doubles-short-calls.md), [197](bug-197-drain-misses-one-packet-flows.md), [198](bug-198-undrain-fails-having-worked.md), [200](bug-200-overload-reading-stands.md), [201](bug-201-drain-misses-tunnel-that-was-left.md), [202](bug-202-quick-restart-drops-detour.md), [203](bug-203-thin-flow-paced-on-swinging-delay.md), [206](bug-206-new-exit-waits-behind-old.md), [207](bug-207-own-table-exit-hides-routed-networks.md), [208](bug-208-diversion-has-no-source.md), [209](bug-209-exit-code-taken-for-errno.md), [210](bug-210-counter-taken-for-quic.md), [212](bug-212-boot-guard-misses-own-addresses.md), [213](bug-213-operators-nft-table-deleted.md), [214](bug-214-masquerades-as-anycast.md), [215](bug-215-named-peer-cuts-off-own-network.md), [216](bug-216-published-answer-passes-exit.md), [217](bug-217-relay-restart-changes-exit.md), [218](bug-218-restart-feeds-drained-anycast.md), [219](bug-219-exit-inherits-absence.md), [220](bug-220-dnat-to-own-address.md), [221](bug-221-saved-firewall-fails-at-boot.md), [222](bug-222-restart-strands-packets.md), [223](bug-223-restart-beside-restart.md), [225](bug-225-exit-drain-unchecked.md), [226](bug-226-last-gateway-drains.md), [227](bug-227-gateway-traffic-back.md), [228](bug-228-moved-state-dir.md), [229](bug-229-write-only-pipe.md), [230](bug-230-anycast-drains-share-room.md), [232](bug-232-client-and-exit-restart-together.md), [233](bug-233-prompt-crash-changes-exit.md), [235](bug-235-history-clock-step.md), [236](bug-236-history-late-volume.md), [237](bug-237-relay-restart-drops-held-packets.md), [238](bug-238-restart-uses-drained-tunnel.md), [239](bug-239-shared-guard-lapses-at-start.md), [240](bug-240-unlabelled-connection-leaks.md), [241](bug-241-many-addresses-silence-published-ports.md), [242](bug-242-restored-address-behind-anycast.md), [243](bug-243-restart-begins-the-wait-again.md), [244](bug-244-relay-drain-changes-exit.md), [245](bug-245-drain-wrong-heir.md), [247](bug-247-last-gateway-after-restart.md), [248](bug-248-last-exit-beside-lost-uplink.md), [249](bug-249-connections-wait-misses-return.md), [250](bug-250-history-lost-entry-of-lasting-trouble.md), [251](bug-251-history-step-after-restart.md), [252](bug-252-history-step-back.md), [253](bug-253-fleet-disowns-its-file.md), [254](bug-254-drain-undone-by-idle-tunnel.md), [255](bug-255-slow-goodbye-records-losses.md), [256](bug-256-exit-chosen-during-stop.md), [257](bug-257-restart-gives-awaited-network-to-hub.md), [258](bug-258-standby-restart-changes-exit.md), [259](bug-259-restart-sends-new-connections-far.md), [260](bug-260-neighbour-stops-after-restart.md), [262](bug-262-restart-strips-rules.md), [263](bug-263-new-table-leaks-past-exit.md), [264](bug-264-device-down-leaks-own-address.md), [265](bug-265-published-dark-while-daemon-cannot-start.md), [266](bug-266-moved-peer-dropped-by-ipv6-filter.md), [267](bug-267-history-misses-short-delay.md), [268](bug-268-boot-guard-hides-own-network.md), [269](bug-269-boot-guard-passed-by-ipv6-source-rule.md), [270](bug-270-full-table-is-no-default-route.md), [271](bug-271-drained-relay-drops-detour.md), [272](bug-272-own-outage-charged-to-exit.md), [273](bug-273-many-peers-slow-restart.md), [274](bug-274-forget-does-not-free-exits-drain.md), [276](bug-276-shared-hole-forbids-spill.md), [277](bug-277-long-lost-standby-leaks.md), [278](bug-278-flows-return-to-a-policer.md), [279](bug-279-pin-outlasts-drain.md), [506](bug-506-drops-count-datagrams.md) |
| partly fixed | [4](bug-4-overloaded-relay.md), [10](bug-10-repair-fails-in-some-seeds.md), [20](bug-20-dead-branch-circles-at-hub.md), [24](bug-24-guard-lapses.md), [38](bug-38-removed-network-stays-guarded.md), [53](bug-53-slow-disk.md), [57](bug-57-drain-check-misses.md), [67](bug-67-second-provider.md), [75](bug-75-flaps-and-swings.md), [76](bug-76-busy-hosts-flap.md), [81](bug-81-flows-stay-slow.md), [82](bug-82-flows-stay-stuck.md), [85](bug-85-shared-uplinks.md), [154](bug-154-restart-awaits-dead-branch.md), [172](bug-172-backing-guard-blocks-bound-tunnel.md), [193](bug-193-scout-blackholes-sound-tunnel.md), [199](bug-199-new-tunnel-named-a-clone.md), [204](bug-204-short-spell-bars-tunnel.md), [205](bug-205-rates-above-their-tests.md), [211](bug-211-thousand-daemons-start-slowly.md), [224](bug-224-history-confuses-queue-and-longer-path.md), [246](bug-246-undone-drain-keeps-loss.md), [261](bug-261-catch-up-overflows-uplink.md), [275](bug-275-lost-lanes-teach-a-limit.md) |
| tried and failed | [83](bug-83-false-limits.md), [129](bug-129-thin-load-never-paced.md), [189](bug-189-kept-detour-outlives-its-tunnel.md), [231](bug-231-survey-drops-limit.md) |
| open, with no fix built | [234](bug-234-old-relay-hides-a-stop.md) |

These were open in 0.4.0, or found since:

| state | bugs |
|---|---|
| fixed | [401](bug-401-brief-stalls-slow-bulk.md), [497](bug-497-lossy-tunnel-between-gateways.md), [701](bug-701-one-table-for-parallel-tunnels.md), [702](bug-702-sole-relay.md), [732](bug-732-a-pause-passes-for-loss.md), [733](bug-733-a-price-outlasts-its-loss.md), [805](bug-805-exit-with-data-unread.md), [818](bug-818-catching-up-overfills-a-pace.md), [819](bug-819-protected-packets-in-pieces.md), [836](bug-836-size-limit-learned-late.md), [846](bug-846-polls-starve-the-map.md), [847](bug-847-detours-lapse-on-a-full-stream.md), [848](bug-848-group-move-overloads-a-leaf.md), [849](bug-849-new-flows-stuck-after-a-switch.md), [850](bug-850-drain-beside-a-dark-path.md), [851](bug-851-barred-tunnel-beside-a-drain.md), [852](bug-852-group-move-spends-a-members-hold.md), [853](bug-853-a-stop-costs-more-than-a-kill.md), [857](bug-857-translated-traffic-takes-default-route.md), [859](bug-859-guard-after-stop-writes-no-seal.md), [860](bug-860-seal-lapses.md), [861](bug-861-exit-with-tproxy-never-withdraws.md), [862](bug-862-seal-drops-what-a-rule-exempts.md), [864](bug-864-ipv6-udp-server-silent.md), [866](bug-866-why-denies-guard-of-own-network.md), [867](bug-867-moved-exit-unseals-clients.md), [868](bug-868-restored-state-unguards-revoked.md), [869](bug-869-revoked-network-forgotten.md), [870](bug-870-lost-key-not-retired.md), [871](bug-871-old-file-rolls-policy-back.md), [872](bug-872-revoked-interface-stays-open.md), [873](bug-873-going-back-withdraws-networks.md), [874](bug-874-apply-after-start-skips-force.md), [876](bug-876-tenants-cut-unforced.md), [877](bug-877-rebuilt-node-stays-lost.md), [878](bug-878-forget-hides-what-stays.md), [879](bug-879-many-classes-slow-restart.md), [881](bug-881-test-packet-replaces-data.md), [882](bug-882-pausing-flow-uncopied.md), [883](bug-883-copies-stay-on-drained-relay.md), [884](bug-884-drain-counts-copies.md), [885](bug-885-copies-crowd-out-originals.md), [887](bug-887-xdp-reorders-mixed-sizes.md), [888](bug-888-gateway-restart-darkens-leaf.md), [889](bug-889-originals-stay-on-a-stopping-relay.md), [890](bug-890-reloaded-file-cannot-start.md), [891](bug-891-routing-header-gets-no-copy.md), [892](bug-892-rolled-back-egress.md), [893](bug-893-ttl-before-old-relay.md), [894](bug-894-fast-path-skips-egress-rewrite.md), [895](bug-895-sla-own-crash-and-stall.md), [896](bug-896-sla-refused-network.md), [897](bug-897-sla-former-site.md), [898](bug-898-history-all-clear-tenants.md), [899](bug-899-sla-unreadable-file.md), [900](bug-900-sla-far-end-without-reports.md), [902](bug-902-history-names-dead-path.md), [903](bug-903-duplicate-series.md), [904](bug-904-leaf-keeps-mute-gateway.md), [905](bug-905-drain-misses-anycast-connections.md), [907](bug-907-sick-gateway-diverts-clients.md), [908](bug-908-policy-wait-resets-anycast.md), [911](bug-911-moved-provider-lost-at-restart.md), [912](bug-912-bound-device-answers-from-elsewhere.md), [913](bug-913-crossed-calls-never-rekey.md), [915](bug-915-too-big-misses-anycast-node.md), [916](bug-916-half-closed-anycast-reset.md), [920](bug-920-new-id-boots-unguarded.md), [921](bug-921-guard-silent-on-damaged-state.md), [922](bug-922-change-log-stops-start.md), [923](bug-923-unstored-drain-exits-0.md), [924](bug-924-new-endpoint-ends-drain.md), [926](bug-926-restored-exit-unseals-clients.md), [928](bug-928-drain-counts-on-shunned-tunnel.md), [930](bug-930-why-omits-refused-packets.md), [931](bug-931-site-map-misses-new-node.md), [932](bug-932-one-priority-moves-the-others.md), [933](bug-933-bulk-leaves-flow-uncopied.md), [934](bug-934-protected-anycast-stays-far.md), [936](bug-936-senders-repeats-hide-loss.md), [943](bug-943-flush-cuts-off-udp-caller.md), [944](bug-944-rewrite-hides-deleted-gate.md), [947](bug-947-boot-guard-hides-lan.md), [948](bug-948-untracked-named-server-silent.md), [949](bug-949-flush-after-boot-leaks-prefix-in-lan.md), [950](bug-950-tunnel-outlasts-refused-revocation.md), [951](bug-951-reinstate-for-unapplied-revocation.md), [954](bug-954-dark-relay-with-tenants.md), [960](bug-960-crash-in-a-pause.md), [961](bug-961-originals-move-onto-copies.md), [962](bug-962-reload-before-disk.md), [963](bug-963-first-read-overtakes.md), [964](bug-964-pause-taken-for-delay.md), [965](bug-965-narrowed-network-seems-served.md), [966](bug-966-short-flows-make-gaps.md), [967](bug-967-wider-prefix-hides-dead-site.md), [968](bug-968-drained-anycast-reset.md), [969](bug-969-bound-device-renumbered.md), [970](bug-970-sla-omits-wait-in-device.md), [971](bug-971-sla-restart-forgets-networks.md), [973](bug-973-sla-omits-low-ttl.md), [974](bug-974-sla-dashes.md), [985](bug-985-a-dropped-check-keeps-a-link-due.md), [986](bug-986-a-mended-gateway-stays-shunned.md), [987](bug-987-a-mended-path-stays-closed.md), [988](bug-988-a-gateways-dark-way-back.md), [1000](bug-1000-new-flows-start-on-a-dark-path.md), [1001](bug-1001-traceroute-costs-sla-its-figures.md), [1002](bug-1002-restart-forgets-dark-paths.md), [1005](bug-1005-brief-darkness-resets-anycast.md), [1006](bug-1006-suspects-refuse-a-drain.md), [1007](bug-1007-stray-tests-open-a-dark-path.md), [1008](bug-1008-path-tests-fail-a-drain.md), [1009](bug-1009-sound-flow-tests-a-dark-path.md), [1010](bug-1010-sound-flow-taken-to-a-last-resort.md), [1011](bug-1011-revoked-network-not-lacking.md), [1012](bug-1012-sla-omits-wider-network.md), [1013](bug-1013-renumbered-clone-loses-state.md), [1014](bug-1014-apply-takes-hub-behind-leaf-for-dead.md), [1015](bug-1015-apply-calls-stopped-node-running.md), [1018](bug-1018-senders-tenants-refuse-a-drain.md), [1020](bug-1020-uncopied-originals-overload-a-path.md), [1022](bug-1022-route-turns-under-packets.md), [1024](bug-1024-no-copies-after-second-path-fails.md), [1025](bug-1025-excused-loss-is-never-tested.md), [1026](bug-1026-a-flow-stays-in-a-narrow-hole.md), [1028](bug-1028-a-return-leaves-detours-behind.md), [1029](bug-1029-relay-and-gateway-share-tenants.md), [1030](bug-1030-lifting-cuts-off-unreloaded-nodes.md), [1031](bug-1031-empty-state-calls-refused-minutes-complete.md), [1032](bug-1032-dead-node-vanishes-from-status.md), [1033](bug-1033-scenario-drops-priority-and-protection.md), [1034](bug-1034-relay-edit-leaks-by-detour.md), [1036](bug-1036-published-connection-dies-after-route-flap.md), [1037](bug-1037-helpers-connections-dropped.md), [1038](bug-1038-screen-drops-macvlan-guest.md), [1039](bug-1039-neighbour-answered-from-wrong-address.md), [1040](bug-1040-working-exit-withdraws.md), [1043](bug-1043-reached-peer-lifts-guard.md), [1044](bug-1044-dead-exit-returns.md), [1045](bug-1045-tos-rule.md), [1046](bug-1046-units-miss-socket-and-firewall.md), [1047](bug-1047-shared-next-hop-refuses-bound-call.md), [1048](bug-1048-masqueraded-answers-leak.md), [1049](bug-1049-former-lan-leaks-after-boot.md), [1050](bug-1050-boot-screen-takes-clsact.md), [1051](bug-1051-an-unavoidable-loss-lifts-the-hold.md), [1052](bug-1052-new-crowd-on-held-routes.md), [1053](bug-1053-drain-blind-to-drops-for-relay.md), [1055](bug-1055-tests-overload-a-narrow-line.md), [1056](bug-1056-reload-returns-before-the-repair.md), [1057](bug-1057-forbidden-flows-count-as-lost.md), [1058](bug-1058-short-stalls-raise-the-worst-delay.md), [1059](bug-1059-relay-counts-no-refusals.md), [1060](bug-1060-third-tenants-router.md), [1061](bug-1061-history-misses-other-gateway.md), [1063](bug-1063-relays-drain-asks-no-gateway.md), [1066](bug-1066-drain-check-omits-vni.md), [1067](bug-1067-reload-returns-before-the-routes.md), [1068](bug-1068-refetching-node-outlasts-revocation.md), [1069](bug-1069-forget-loses-figures.md), [1070](bug-1070-drain-check-misses-short-flows.md), [1071](bug-1071-large-revocation-ends-sound-tunnels.md), [1072](bug-1072-seal-rebuilt-in-a-storm.md), [1073](bug-1073-an-overload-hides-a-dark-path.md), [1074](bug-1074-a-drained-sender-stays-dark.md), [1075](bug-1075-short-flows-finish-no-test.md), [1076](bug-1076-sla-misses-stall-of-both-ends.md), [1077](bug-1077-minor-route-withdraws-an-exit.md), [1078](bug-1078-quiet-minute-keeps-a-dead-exit.md), [1080](bug-1080-drain-misses-running-connections.md), [1083](bug-1083-copies-stay-on-a-dark-path.md), [1084](bug-1084-overflow-shares-the-copies-path.md), [1085](bug-1085-stale-route-beyond-a-sole-relay.md), [1086](bug-1086-mended-path-could-not-be-tested.md), [1087](bug-1087-dark-priority-ignores-quotas.md), [1088](bug-1088-refuge-needs-a-route.md), [1089](bug-1089-silent-flow-acquits-its-stream.md), [1090](bug-1090-past-strain-explains-loss.md), [1091](bug-1091-a-fault-on-an-idle-tunnel.md), [1092](bug-1092-a-move-outlives-its-gain.md), [1093](bug-1093-a-move-just-before-the-best-path-reopens.md), [1095](bug-1095-a-sound-second-passes-for-a-recovery.md), [1096](bug-1096-a-relays-short-waits.md), [1097](bug-1097-phantom-loss-in-the-simulator.md), [1098](bug-1098-sound-flow-passes-shared-test.md), [1099](bug-1099-a-trickle-keeps-a-dead-exit.md), [1100](bug-1100-an-exit-returns-late.md), [1103](bug-1103-dark-answers-keep-their-gateway.md), [1104](bug-1104-screen-drops-router-guest.md), [1107](bug-1107-too-big-by-a-wider-gateway.md), [1108](bug-1108-repeated-beats-hide-loss.md), [1112](bug-1112-dark-flow-keeps-sound-ones-slow.md), [1113](bug-1113-narrower-prefix-at-other-gateway.md), [1117](bug-1117-renamed-node-revokes-fresh-id.md), [1118](bug-1118-lost-ids-renumber-despite-policy.md), [1119](bug-1119-new-address-inside-a-lan.md), [1120](bug-1120-one-train-erases-a-stored-capacity.md), [1125](bug-1125-history-misses-seal-drops.md), [1127](bug-1127-sla-misses-seal-drops.md), [1128](bug-1128-history-blames-the-future.md), [1129](bug-1129-relisted-path-seems-empty.md), [1131](bug-1131-fragments-split-between-gateways.md), [1132](bug-1132-long-detour-called-dark.md), [1133](bug-1133-sparse-service-keeps-path-closed.md), [1134](bug-1134-dark-protected-flow-evicts-sound-ones.md), [1137](bug-1137-a-dropped-packet-opens-the-seal.md), [1138](bug-1138-the-hosts-failover-withdraws-an-exit.md), [1139](bug-1139-a-policy-announces-a-dead-exit.md), [1141](bug-1141-probes-leave-the-exit.md), [1143](bug-1143-sample-excuses-refusals.md) |
| partly fixed | [295](bug-295-a-cut-beside-bursty-tunnels.md), [387](bug-387-unseen-gateway-passes-for-router.md), [400](bug-400-a-cut-passes-for-a-burst.md), [631](bug-631-network-around-tunnels-ends.md), [640](bug-640-flush-of-both-defences.md), [670](bug-670-ring-retries-lose-data.md), [673](bug-673-a-late-neighbour-holds-the-gate.md), [675](bug-675-long-turns-in-a-restart.md), [755](bug-755-cache-outlasts-the-gate.md), [854](bug-854-untuned-networks-break-verdicts.md), [856](bug-856-named-interface-passes-exit.md), [858](bug-858-bound-socket-reaches-proxy-arp.md), [863](bug-863-wildcard-udp-server-answers-by-exit.md), [865](bug-865-exit-client-locked-out-without-daemon.md), [875](bug-875-guard-locks-caller-out.md), [880](bug-880-dns-taken-for-vxlan.md), [886](bug-886-full-line-strips-dscp.md), [901](bug-901-repeats-hide-loss.md), [906](bug-906-dark-path-keeps-its-gateway.md), [909](bug-909-drained-anycast-keeps-queries.md), [910](bug-910-restart-returns-a-flow-to-a-dark-path.md), [914](bug-914-second-gateway-resets-anycast.md), [917](bug-917-path-check-leads-round-tenants.md), [918](bug-918-many-anycast-connections-slow-restart.md), [919](bug-919-wrapper-class-refused.md), [925](bug-925-drain-hands-traffic-to-refusal.md), [927](bug-927-stored-capacity-keeps-a-line-idle.md), [929](bug-929-low-bandwidth-refuses-a-drain.md), [935](bug-935-copies-pass-enforcing-relay.md), [940](bug-940-preferred-uplink-meets-source-rule.md), [941](bug-941-named-udp-server-on-high-port.md), [942](bug-942-new-address-reaches-proxy-arp.md), [945](bug-945-clone-passes-for-owner.md), [946](bug-946-core-dump-holds-keys.md), [952](bug-952-own-table-hides-lan.md), [953](bug-953-second-hub-never-answers.md), [972](bug-972-sla-one-flows-gap.md), [975](bug-975-drain-check-unknown-exits-0.md), [1003](bug-1003-overflows-in-a-row.md), [1004](bug-1004-dark-priority-keeps-its-gateway.md), [1016](bug-1016-forged-icmp-errors.md), [1017](bug-1017-marked-bulk-defeats-pacing.md), [1019](bug-1019-earlier-refusals-undo-a-drain.md), [1021](bug-1021-drained-restart-loses.md), [1023](bug-1023-marks-starve-a-shrunk-line.md), [1027](bug-1027-a-false-limit-lifts-holds.md), [1035](bug-1035-refused-packets-withdraw-an-exit.md), [1041](bug-1041-stateless-nat-sealed.md), [1042](bug-1042-busy-wildcard-server-silent.md), [1054](bug-1054-bursts-overflow-a-shortcut.md), [1062](bug-1062-apply-takes-lan-from-its-router.md), [1064](bug-1064-drain-undone-for-old-refusals.md), [1065](bug-1065-repeated-drain-ignores-refusals.md), [1081](bug-1081-sole-relay-restart-drops-detours.md), [1082](bug-1082-restart-renumbers-links.md), [1094](bug-1094-bursts-pass-for-a-policer.md), [1101](bug-1101-a-standbys-connection-returns.md), [1102](bug-1102-exit-stays-behind-kill-switch.md), [1105](bug-1105-true-reset-withheld.md), [1106](bug-1106-search-resets-in-a-restart.md), [1109](bug-1109-drain-misses-refusals.md), [1110](bug-1110-strict-filter-drops-port-into-overlay.md), [1111](bug-1111-bursts-bar-a-shortcut.md), [1114](bug-1114-a-monitor-withdraws-an-exit.md), [1115](bug-1115-stranger-behind-an-aggregate.md), [1116](bug-1116-revoked-id-leaves-key-valid.md), [1121](bug-1121-first-policy-drops-lan.md), [1122](bug-1122-drain-just-after-a-start.md), [1123](bug-1123-dropped-policy-comes-back.md), [1130](bug-1130-answers-go-to-a-standby.md) |
| open, with no fix in the product | [629](bug-629-missed-revocation.md), [720](bug-720-746-overlooked-revocation-parts-fleet.md), [855](bug-855-a-thousand-daemons-lose-a-site.md), [1079](bug-1079-firewall-as-json.md), [1124](bug-1124-sla-trusts-last-releases-restart.md), [1126](bug-1126-copies-overflow-a-lossy-policer.md), [1135](bug-1135-burst-passes-for-overload.md), [1136](bug-1136-stall-sends-anycast-to-a-drained-node.md), [1140](bug-1140-an-idle-mark-keeps-a-dead-exit.md), [1142](bug-1142-stall-changes-the-gateway.md), [1144](bug-1144-small-bursts-on-a-shallow-line.md), [1145](bug-1145-stays-on-a-dark-standby.md), [1146](bug-1146-dark-flow-evicts-a-protected-one.md) |

Most bugs from 280 to 845 are in the entry of the design that dealt with them. These are not closed:

| state | bugs |
|---|---|
| open | 405, in which TCP stays behind UDP at a policer; [687](../check-of-all-promises.md), [806](../tests-of-known-issues.md), [817](../whole-nodes-on-other-seeds.md) |
| partly fixed | [302](../invisible-load.md), [305](../a-large-hub.md), [397](../sealing-exits.md), [402, 404 and 406](../dark-tunnels.md), [507](../a-starved-hub.md), [703](../data-behind-a-goodbye.md) |

[The leads on answers and tunnels](../leads-of-answers-and-tunnels.md) says what became of those.

These were found in 0.5.0, or in its fixes:

| state | bugs |
|---|---|
| fixed | [1700](bug-1700-new-node-leaks-ranges.md), [1701](bug-1701-known-network-leaks-at-boot.md), [1702](bug-1702-range-opens-the-seal.md), [1703](bug-1703-protect-drops-a-range.md), [1704](bug-1704-listed-network-leaks-in-a-range.md), [1705](bug-1705-gateway-locked-out.md), [1706](bug-1706-range-hides-routed-subnets.md), [1707](bug-1707-gateway-cut-off-at-boot.md), [1708](bug-1708-corrected-range-stays.md), [1709](bug-1709-check-ignores-the-policy.md), [1710](bug-1710-range-holds-a-gateway.md), [1711](bug-1711-member-inside-a-range.md), [1712](bug-1712-caller-inside-networks.md), [1713](bug-1713-forwarding-standby.md), [1714](bug-1714-fragments-escape-strict-rules.md), [1716](bug-1716-crossed-tunnels-both-metered.md), [1717](bug-1717-client-stays-on-a-dead-exit.md), [1718](bug-1718-drain-of-the-only-sound-exit.md), [1719](bug-1719-exit-check-flips.md), [1720](bug-1720-client-returns-to-a-dark-exit.md), [1721](bug-1721-lossy-target-moves-a-client.md), [1722](bug-1722-apply-skips-members.md), [1724](bug-1724-corrected-endpoint-misses-a-member.md), [1725](bug-1725-starting-member-admits-a-revoked-gateway.md), [1726](bug-1726-pool-gives-out-a-nodes-address.md), [1727](bug-1727-returning-member-takes-a-live-id.md), [1728](bug-1728-removed-pool-comes-back.md), [1729](bug-1729-gateway-confirms-before-it-saves.md), [1730](bug-1730-leave-confirmed-and-not-stored.md), [1731](bug-1731-returning-gateway-revives-the-dead.md), [1732](bug-1732-stale-gateway-takes-ids.md), [1733](bug-1733-new-node-with-a-members-name.md), [1734](bug-1734-revoked-gateway-locks-a-member-out.md), [1735](bug-1735-ghost-of-a-former-holder.md), [1736](bug-1736-gateways-overfill-a-pool.md), [1737](bug-1737-two-pools-admit-one-name.md), [1738](bug-1738-member-named-like-a-tunnel.md), [1739](bug-1739-leave-says-unheard-id-is-free.md), [1740](bug-1740-failed-join-leaves-a-key.md), [1741](bug-1741-join-after-leave-cannot-be-repeated.md), [1742](bug-1742-member-keeps-another-fleets-policy.md), [1743](bug-1743-join-without-ipv6.md), [1744](bug-1744-rotating-dns-hits-a-dead-address.md), [1745](bug-1745-first-policy-over-a-narrow-path.md), [1746](bug-1746-join-trusts-its-own-clock.md), [1747](bug-1747-policy-confirmed-after-a-failed-sync.md), [1748](bug-1748-damaged-policy-ends-a-drain.md), [1749](bug-1749-lost-ids-file-is-not-named.md), [1750](bug-1750-loss-to-a-new-far-end.md), [1751](bug-1751-a-reinstalled-node-hides-its-loss.md), [1752](bug-1752-leave-at-a-full-gateway.md), [1753](bug-1753-a-new-id-loses-the-outage.md), [1754](bug-1754-a-wrong-clock-moves-minutes.md), [1755](bug-1755-a-new-site-moves-past-figures.md), [1756](bug-1756-loss-in-part-of-a-minute.md), [1757](bug-1757-a-sites-drain-skips-a-tunnel.md), [1759](bug-1759-format-1-files-lack-state-dir.md), [1760](bug-1760-no-way-back-with-interfaces.md), [1761](bug-1761-a-rule-resets-anycast-connections.md), [1762](bug-1762-the-only-allowed-relay-restarts.md), [1763](bug-1763-packets-that-catch-up.md), [1764](bug-1764-a-narrowed-interface-tunnel.md), [1765](bug-1765-a-route-balanced-by-ports.md), [1766](bug-1766-the-kernel-sends-lost-batches.md), [1767](bug-1767-a-forgotten-path-mtu.md), [1768](bug-1768-fragments-are-overtaken.md), [1769](bug-1769-transit-takes-another-ecmp-member.md), [1770](bug-1770-the-program-blanks-sound-packets.md), [1771](bug-1771-the-kernel-stays-off-after-a-restart.md), [1772](bug-1772-no-room-for-a-pools-members.md), [1773](bug-1773-xdps-guard-on-a-reused-link.md), [1774](bug-1774-a-shared-block-relays-no-ipv4.md), [1776](bug-1776-transit-bypasses-ipsec.md), [1778](bug-1778-nats-behind-uneven-routes.md), [1779](bug-1779-a-relay-on-a-spare-port.md), [1780](bug-1780-a-private-address-is-given-out.md), [1782](bug-1782-flows-return-to-a-shaper-behind-an-uplink.md), [1786](bug-1786-quic-is-bulk-to-the-queue-only.md), [1787](bug-1787-bulk-that-does-not-slow-down.md), [1788](bug-1788-steady-tcp-swings.md), [1790](bug-1790-a-blink-lifts-the-hold.md), [1791](bug-1791-a-swinging-delay-moves-twice.md), [1792](bug-1792-burst-credits-stay-unused.md), [1793](bug-1793-answers-that-share-a-tunnel.md), [1794](bug-1794-a-busy-node-is-given-up.md), [1799](bug-1799-pairs-leave-the-kernel.md), [1801](bug-1801-an-error-is-classed-in-the-wrong-tenant.md), [1815](bug-1815-a-drain-takes-a-sites-only-routes.md), [1816](bug-1816-a-drain-passes-on-the-last-healthy-node.md), [1817](bug-1817-a-drain-ignores-host-routes.md), [1818](bug-1818-a-table-gateway-that-does-not-forward.md), [1819](bug-1819-an-error-wipes-no-way-to.md), [1821](bug-1821-starting-gateway-offers-routes.md), [1822](bug-1822-gateway-offers-its-lost-network.md), [1823](bug-1823-unplugged-gateway-draws-its-site.md), [1830](bug-1830-a-lost-line-loses-the-state.md), [1831](bug-1831-guard-misses-the-default-state.md), [1832](bug-1832-a-power-cut-undoes-a-reload.md), [1833](bug-1833-a-recovered-policy-renumbers-nodes.md), [1835](bug-1835-a-power-cut-takes-a-finished-minute.md), [1836](bug-1836-a-member-is-counted-twice.md), [1837](bug-1837-guard-on-a-server-that-has-left.md), [1839](bug-1839-a-copy-skips-a-minute.md), [1840](bug-1840-only-gateway-cannot-be-revoked.md), [1841](bug-1841-reload-passes-on-a-full-disk.md), [1842](bug-1842-joined-file-loses-its-mode.md), [1844](bug-1844-lost-batches-leave-a-false-limit.md), [1846](bug-1846-a-metered-tunnel-pins-others-to-a-lan.md), [1847](bug-1847-summary-voids-a-range.md), [1848](bug-1848-gateway-yields-to-any-holder.md), [1849](bug-1849-an-error-inside-vxlan-escapes-never.md), [1850](bug-1850-a-restart-forgets-the-wired-line.md), [1851](bug-1851-a-redial-makes-another-line.md), [1852](bug-1852-target-down-for-all-moves-a-client.md), [1853](bug-1853-standby-in-the-masters-restart.md), [1860](bug-1860-joins-at-many-sites-jam.md), [1861](bug-1861-refused-join-locks-its-name.md), [1862](bug-1862-an-upgrade-finds-a-dropped-policy.md), [1863](bug-1863-upgraded-gateways-have-no-id.md), [1864](bug-1864-busy-pools-confirm-a-name-twice.md), [1865](bug-1865-new-member-inherits-a-drain.md), [1866](bug-1866-a-drain-passes-a-site-that-sends-seldom.md), [1867](bug-1867-a-drain-is-undone-beside-an-older-gateway.md), [1869](bug-1869-a-stopped-members-tunnel.md), [1870](bug-1870-a-new-nodes-clock.md), [1871](bug-1871-one-machine-hides-a-cut-off-site.md), [1872](bug-1872-a-new-members-first-hour.md), [1879](bug-1879-the-test-of-batches-stops-early.md), [1932](bug-1932-a-first-packet-waits-for-the-compiler.md), [1926](bug-1926-gateway-yields-to-a-drained-holder-with-a-summary-route.md) |
| partly fixed | [1715](bug-1715-a-wired-tunnel-on-the-mobile-line.md), [1723](bug-1723-member-locked-out-by-a-rekey.md), [1775](bug-1775-a-hardened-sysctl-is-called-nat.md), [1777](bug-1777-the-units-limits.md), [1781](bug-1781-uplink-forgets-a-policer.md), [1820](bug-1820-cut-off-gateway-draws-its-site.md), [1878](bug-1878-unfragmented-probes-condemn-a-working-tunnel.md) |
| tried and failed | [1783](bug-1783-senders-return-to-one-downlink.md), [1784](bug-1784-an-excess-moves-into-a-second-shaper.md), [1785](bug-1785-a-route-moves-whole-into-a-shaper.md) |
| open | [1758](bug-1758-an-alert-for-answered-traffic.md), [1800](bug-1800-restart-of-sole-relay-waits-for-a-one-way-tunnel.md), [1802](bug-1802-slow-periodic-flows-are-split-by-phase.md), [1803](bug-1803-many-tcp-transfers-overflow-onto-a-metered-tunnel.md), [1804](bug-1804-tcp-pushes-games-onto-a-metered-detour.md), [1805](bug-1805-a-new-tcp-transfer-starts-on-a-metered-tunnel.md), [1806](bug-1806-restart-moves-traffic-onto-an-untested-narrow-tunnel.md), [1834](bug-1834-taking-up-a-policy-is-refused.md), [1838](bug-1838-unapplied-policy-spreads-from-a-new-disk.md), [1868](bug-1868-a-plain-drain-waits-for-the-hosts-own-anycast.md), [1873](bug-1873-a-network-withdrawn-before-its-use.md), [1874](bug-1874-a-member-that-is-cut-off-for-good.md), [1875](bug-1875-a-former-member-stays-unheard.md), [1888](bug-1888-a-transfer-on-the-uplink-wipes-a-tunnels-policer.md), [1915](bug-1915-dropped-load-fills-an-uplink.md), [1925](bug-1925-modem-dialled-on-demand-carries-never-traffic.md), [1927](bug-1927-metered-tunnel-kills-tunnels-on-an-uneven-route.md), [1928](bug-1928-metered-tunnel-on-the-only-uplink-locks-peers-out.md), [1929](bug-1929-drained-gateway-draws-its-site-when-plugged-in.md), [1930](bug-1930-second-upgrade-finds-a-dropped-policy.md), [1931](bug-1931-frozen-gateway-still-draws-its-site.md) |

These entries deal with further bugs:

- [Owning the seal (bugs 1149, 1156 and 1157)](../owning-the-seal.md)
- [The last leaks: swap, a stale seal, and a dead branch's lap](../the-last-leaks.md)
- [A limit on size, lost batches and a dead IP version (bugs 1168, 1169, 1174 and 1178)](../tunnels-that-fail-in-part.md)
- [Bypassing an exit is explicit](../explicit-bypass.md)
- [Bug 640: leaks when another program flushes what Neap wrote](../both-defences-down.md)
- [Bug 655: a gateway's ICMP errors came from another tenant](bug-655-a-gateways-own-errors.md)
- [Bugs 658, 659, 765 and 766: four wrong answers of `neap sla`](bug-658-659-765-766-sla-too-low.md)
- [The signed policy's last leaks (bugs 744, 740, 629, 631, 745, 746)](../policy-leaks.md)
- [A new user's mistakes (bugs 825 and 826)](../first-mistakes.md)
- [A policer on a lossy line passed for a shared queue (bug 845)](bug-845-a-lossy-policer.md)
- [The figures of later builds beside 0.4.0](../figures-beside-0.4.0.md)
- [A trunk that is not relieved (bug 846)](../a-trunk-that-is-not-relieved.md)
- [A relay in a crash loop, and a paused clock](bug-1165-a-relay-in-a-crash-loop.md)
- [Bug 1167: flows that are larger than any line](bug-1167-flows-larger-than-any-line.md)
- [Bug 1163: a relay that zeroes bytes](bug-1163-relay-that-zeroes-bytes.md)
- [Bugs 515 to 518: a connection that backs off, and wrong figures from the far end](bug-515-connection-backs-off-on-a-dark-path.md)
- [Bug 1414: late repeats and the next tunnel](bug-1414-late-repeats-blame-the-next-tunnel.md)
- [Bugs 655 to 660: tenants and `neap sla`, tried by someone who built neither](bug-655-660-tenants-and-sla-under-test.md)
- [Bug 1620: small packets keep the segments out of a slow line](bug-1620-small-packets-keep-segments-out.md)
- [Bug 1558: neighbours with old disks keep to an old rule (a limit)](bug-1558-neighbours-with-old-disks.md)
- [Bug 1600: a standby goes on announcing a floating address that it held for a moment](bug-1600-a-floating-address-held-for-a-moment.md)
- [Bug 1601: the status counts a node as reachable before packets for it pass](bug-1601-reachable-before-its-packets-pass.md)
- [Bug 1602: a node with an empty disk admits a revoked one, though a peer knows better](bug-1602-a-peer-does-not-tell-of-a-revocation.md)
- [Bug 1603: the seal follows the rules for a tunnel's network late](bug-1603-the-seal-follows-a-bypass-late.md)
- [Bug 1640: after an upgrade, a fleet's figures lacked minutes before its first record](bug-1640-old-summary-lacks-an-hour.md)
- [Bug 1660: `neap sla --fleet` gave up on nodes that were slow to read](bug-1660-month-summed-up-twice.md)
- [Bug 1661: a packet broke both policies on one of two parallel tunnels](bug-1661-parallel-tunnel-mixes-policies.md)
- [Bug 1680: the seal ended at a shutdown, while the network was up](bug-1680-seal-ended-at-shutdown.md)
- [Bug 1681: a packet for the host's own address can leave by its uplink](bug-1681-own-address-by-the-uplink.md)
