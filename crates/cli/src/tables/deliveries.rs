//! What the far end has reported of a path, in a line for each class.

use neap_api::control::Delivery;
use neap_api::text::Plain;

use crate::columns::millis;

pub(super) fn line(delivery: &Delivery) -> String {
    let (&Delivery { ago_s, span_s, sent, lost, refused, .. }, class) = (delivery, Plain(&delivery.class));
    let lost = lost + refused;
    let mut line = format!(
        "\nThe far end reported on class {class}, {ago_s:.0} s ago: {lost} of {sent} packets lost in {span_s:.1} s"
    );
    if refused > 0 {
        line += &format!(", of which it refused {refused}");
    }
    if let Some(gap) = delivery.longest_gap_ms {
        let [median, worst] = [delivery.p50_ms, delivery.worst_ms].map(millis);
        line += &format!("; delay {median}, at worst {worst}; longest gap {gap:.0} ms");
    }
    line + "."
}
