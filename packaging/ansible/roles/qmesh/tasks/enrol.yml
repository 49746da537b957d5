---
- name: Make the host's key, unless it has one, and its enrolment
  ansible.builtin.command:
    argv: "{{ qmesh_run + ['enrol', inventory_hostname, '--address', qmesh_addresses | join(','), '--seats', qmesh_seats | string, '--out', qmesh_out] }}"
  vars:
    qmesh_out: "{{ qmesh_dir }}/host.enrolment"
  changed_when: false # The next task shows whether the enrolment differs.

- name: Bring the enrolment to the office
  ansible.builtin.fetch:
    src: "{{ qmesh_dir }}/host.enrolment"
    dest: "{{ qmesh_office_path }}/enrolments/{{ inventory_hostname }}.enrolment"
    flat: true
