//! What the far end has reported of a path, in a line for each priority.

use neap_api::control::Delivery;
use neap_core::Priority;

use crate::columns::millis;

pub(super) fn line(delivery: &Delivery) -> String {
    let &Delivery { ago_s, span_s, sent, .. } = delivery;
    let packets = match delivery.priority {
        Priority::High => "packets of high priority",
        Priority::Normal => "packets",
        Priority::Low => "packets of low priority",
    };
    let loss = match delivery.lost {
        Some(lost) => format!("{lost} of {sent} {packets} lost in {span_s:.1} s"),
        None => format!("no exact count of loss for {sent} {packets} in {span_s:.1} s"),
    };
    let mut line = format!("\nThe far end reported {ago_s:.0} s ago: {loss}");
    if delivery.longest_gap_ms > Some(0.0) {
        line += &format!(", with a gap of up to {}", millis(delivery.longest_gap_ms));
    }
    if delivery.mean_excess_ms.is_some() {
        let [mean, most] = [delivery.mean_excess_ms, delivery.most_excess_ms].map(millis);
        line += &format!("; delay over the fastest {mean} on average and {most} at most");
    }
    line + "."
}
