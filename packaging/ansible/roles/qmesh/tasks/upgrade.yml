---
- name: Stop no host while one that an earlier run stopped is not back
  vars:
    qmesh_others: "{{ qmesh_not_back | difference(ansible_play_batch) }}"
  ansible.builtin.assert:
    that: qmesh_others | length == 0 or inventory_hostname in qmesh_not_back or ansible_check_mode
    fail_msg: >-
      {{ qmesh_others | join(', ') }} was stopped for an upgrade, and has not been seen to vote since. Mend it, and include it in the run.
      If it is gone for good, delete its file {{ qmesh_office_path }}/NAME.upgrading.
    quiet: true

- name: Examine
  ansible.builtin.import_tasks: examine.yml

- name: Note whether the host must be able to vote afterwards
  ansible.builtin.set_fact:
    qmesh_must_vote: "{{ inventory_hostname in qmesh_not_back or (qmesh_running and (qmesh_status.rc == 0 or not qmesh_answers)) }}"

- name: Note in the office that it is being stopped
  ansible.builtin.command:
    argv: [install, -D, -m, "644", /dev/null, "{{ qmesh_not_back_file }}"]
  delegate_to: localhost
  become: false
  when: qmesh_must_vote and qmesh_outdated
  changed_when: true

- name: Install
  ansible.builtin.import_tasks: install.yml

- name: Restart the package's services on its programs
  ansible.builtin.import_tasks: adopt.yml

- name: Ask
  ansible.builtin.import_tasks: ask.yml

- name: Restart a service that is not on the new build yet
  ansible.builtin.systemd:
    name: qmesh
    state: restarted
  when: qmesh_package | length > 0 and qmesh_process.stdout | length > 0
  failed_when: false # The check below says why.

- name: Stop the old binary
  ansible.builtin.command:
    argv: "{{ qmesh_stop_binary }}"
  when: qmesh_binary | length > 0 and qmesh_process.stdout == 'stale'
  changed_when: true

- name: Start the new one
  ansible.builtin.import_tasks: start.yml
  when: qmesh_process.stdout | length > 0

- name: Wait for the host
  block:
    - name: Check
      ansible.builtin.import_tasks: check.yml
  rescue:
    - name: Leave the other hosts as they are
      ansible.builtin.fail:
        msg: >-
          {{ inventory_hostname }} cannot vote on the new build, so no further host is upgraded.
          If the changelog says that old and new hosts refuse each other, put the old build back, and follow docs/upgrading.md.
          {{ qmesh_ready.stdout_lines[:1] | join }} {{ qmesh_ready.stderr }}

- name: Note in the office that it is back
  ansible.builtin.file:
    path: "{{ qmesh_not_back_file }}"
    state: absent
  delegate_to: localhost
  become: false
