//! What the answers say of the rules about paths.

use std::net::IpAddr;

use neap_api::control::rules::{Constraint, Dropped, RuleCount, Ruling};
use neap_api::text::Plain;
use neap_core::{Detours, Metered, NodeId, RuleId, Steering, Time};
use neap_packet::{Allowed, ClassId, Dropping, FlowHeaders, Terms, is_inside};

use super::view::View;
use crate::records::flow_ends;
use crate::rules::{is_too_old, tags_of};

/// An answer lists so many kinds of dropped traffic.
const MOST_LISTED: usize = 8;

/// Some traffic, as far as its rule goes.
#[derive(Clone, Copy)]
pub struct Ruled {
    pub class: ClassId,
    pub terms: Terms,
    ends: [IpAddr; 2],
    vni: Option<u32>,
}

fn metered_text(metered: Metered) -> String {
    match metered {
        Metered::Never => "never".into(),
        Metered::Failure => "failure".into(),
        Metered::Overflow => "overflow".into(),
        Metered::Saving(time) => format!("{}ms", time.0 as f64 / 1e3),
    }
}

impl View<'_> {
    /// A flow that is not running has no class yet, and is taken to have no DSCP.
    pub fn ruled(&self, flow: &FlowHeaders, class: Option<ClassId>) -> Ruled {
        let (traffic, (ends, vni)) = (&self.cx.plane.traffic, flow_ends(flow));
        let rules = traffic.tenants.rules();
        let tenancy = rules.tenancy(rules.between(ends, vni).unwrap_or_default());
        let class = class.unwrap_or_else(|| traffic.classes.of_flow(flow, 0, tenancy));
        let region = traffic.tenants.regions.of(rules.confining(ends, vni).map(|it| &it.within));
        Ruled { class, terms: Terms { metered: traffic.classes.metered(class), region }, ends, vni }
    }

    /// The paths that a rule has to the node. Without any, it has the vector's path or none.
    pub fn detours_of(&self, dest: NodeId, rule: RuleId) -> Option<&Detours> {
        match self.cx.router.table().steering(dest, rule) {
            Steering::Free(detours) => detours,
            Steering::Bound(detours) => Some(detours),
            Steering::Pending | Steering::Forbidden => None,
        }
    }

    pub fn ruling(&self, dest: NodeId, Ruled { class, terms, ends, vni }: Ruled) -> Ruling {
        let (traffic, table) = (&self.cx.plane.traffic, self.cx.router.table());
        let (rules, id) = (traffic.tenants.rules(), self.rules.id(terms));
        let obstacle = self.obstacle(dest, terms);
        Ruling {
            class: traffic.classes.name(class),
            metered: metered_text(terms.metered),
            within: rules.confining(ends, vni).map(|it| (it.name.clone(), it.within.clone())).collect(),
            pending: obstacle.is_none()
                && id.is_none_or(|id| matches!(table.steering(dest, id), Steering::Pending)),
            obstacle,
        }
    }

    fn obstacle(&self, dest: NodeId, terms: Terms) -> Option<String> {
        let (cx, table) = (self.cx, self.cx.router.table());
        let bounds = cx.plane.traffic.tenants.regions.bounds(terms.region);
        let tagged = |within: &Vec<String>| {
            Vec::from_iter(within.iter().map(|it| format!("`{}`", Plain(it)))).join(" or ")
        };
        let name = |node| Plain(&cx.name(node)).to_string();
        if !terms.are_binding() || dest == table.me() {
            return None;
        }
        for end in [table.me(), dest] {
            if let Some(within) = bounds.iter().find(|&it| !is_inside([it], &tags_of(cx, end))) {
                return Some(format!("{} is not tagged {}", name(end), tagged(within)));
            }
        }
        if is_too_old(cx, dest) {
            return Some(format!("{} runs a version that cannot keep the rule", name(dest)));
        }
        Allowed { table, rule: self.rules.id(terms)? }.bars(dest).then(|| {
            let outside = bounds.iter().map(|it| format!("a node that is not tagged {}", tagged(it)));
            let metered = (terms.metered == Metered::Never).then(|| "a metered tunnel".into());
            let old =
                cx.routed.iter().any(|&it| is_too_old(cx, it)).then(|| "a node of an old version".into());
            let causes = Vec::from_iter(outside.chain(metered).chain(old)).join(", or ");
            format!("every path to {} crosses {causes}", name(dest))
        })
    }

    /// The latest first. With a `dest`, only that for this node.
    pub fn dropped_by_rules(&self, now: Time, dest: Option<NodeId>) -> Vec<Dropped> {
        let mut all = Vec::from_iter(self.cx.plane.traffic.rule_totals.droppings(now));
        all.retain(|(it, _)| dest.is_none_or(|dest| dest == it.dest));
        all.sort_by_key(|(_, (at, _))| now - *at);
        let describe = |(Dropping { dest, class, terms }, (at, ends)): (Dropping, (Time, _))| Dropped {
            node: self.cx.name(dest),
            ago_s: (now - at).as_secs(),
            addresses: ends,
            rule: self.ruling(dest, Ruled { class, terms, ends, vni: None }),
        };
        all.into_iter().take(MOST_LISTED).map(describe).collect()
    }

    pub fn rule_counts(&self) -> Vec<RuleCount> {
        let traffic = &self.cx.plane.traffic;
        let totals = traffic.rule_totals.read(&traffic.classes, &traffic.tenants).into_iter();
        totals
            .map(|((class, tenant), it)| RuleCount {
                class,
                tenant,
                metered_bytes: it.metered_bytes,
                dropped_packets: it.dropped_packets,
            })
            .collect()
    }

    pub fn constraints(&self) -> Vec<Constraint> {
        Vec::from_iter(neap_config::constraints(
            &self.cx.config.classes,
            &self.cx.plane.traffic.tenants.rules(),
        ))
    }
}
