---
- name: Look for a next key, which an older build enrols only when it is asked to
  ansible.builtin.stat:
    path: "{{ qmesh_dir }}/next.key"
    get_checksum: false
  register: qmesh_next_key

- name: Make the host's key, unless it has one, and its enrolment
  ansible.builtin.command:
    argv: "{{ qmesh_run + ['enrol', inventory_hostname, '--address', qmesh_addresses | join(','), '--seats', qmesh_seats | string] + qmesh_more }}"
  vars:
    qmesh_more: "{{ ['--out', qmesh_dir + '/host.enrolment'] + (['--rotate'] if qmesh_next_key.stat.exists else []) }}"
  changed_when: false # The next task shows whether the enrolment differs.

- name: Bring the enrolment to the office
  ansible.builtin.fetch:
    src: "{{ qmesh_dir }}/host.enrolment"
    dest: "{{ qmesh_office_path }}/enrolments/{{ inventory_hostname }}.enrolment"
    flat: true

- name: Bring the host's proofs to the office, so that no draft rotates a convicted key
  ansible.builtin.fetch:
    src: "{{ qmesh_dir }}/proofs/held.json"
    dest: "{{ qmesh_office_path }}/proofs/{{ inventory_hostname }}.held.json"
    flat: true
    fail_on_missing: false
    validate_checksum: false # The host may replace the file meanwhile.
