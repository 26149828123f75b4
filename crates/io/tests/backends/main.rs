//! The suite that every back end passes. A new one needs a [`rig::Rig`], and a line at the end of this file.

mod kernel;
mod locks;
mod memory;
mod rig;
mod socket;
mod suite;

macro_rules! suite {
    ($module:ident, $rig:ty) => {
        suite!($module, $rig:
            packets_cross_whole_and_in_order_between_the_tunnels_and_the_host,
            each_flow_keeps_its_order_while_a_long_backlog_is_worked_off,
            an_arrival_is_dated_by_when_it_came_and_counts_the_data_before_it,
            it_has_read_only_what_is_in_the_mailbox,
            an_overrun_spares_control_packets_and_is_owned_up_to_on_its_link_alone,
            no_data_leaves_after_its_time,
            packets_that_wait_leave_with_a_new_route_though_nothing_arrives,
            the_hosts_packets_stay_in_the_device_once_the_plane_has_left_it
        );
    };
    ($module:ident, $rig:ty: $($test:ident),*) => {
        mod $module {
            $(#[test]
            fn $test() {
                crate::suite::$test::<$rig>()
            })*
        }
    };
}

suite!(in_memory, crate::memory::InMemory);
suite!(on_sockets, crate::socket::OnSockets);
